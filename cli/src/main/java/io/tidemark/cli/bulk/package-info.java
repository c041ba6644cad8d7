/**
 * The workers of a bulk load, which builds a new collection's segments without the log. The controller leases them its
 * tasks. A read task sorts one input's rows by partition and id into <i>chunks</i>. A build task indexes all chunks of one
 * partition into one segment. Each object's key has its worker's id, so a task can run twice, and the controller decides
 * which result counts. See {@code journal/bulk-load.md}.
 */
@NullMarked
package io.tidemark.cli.bulk;

import org.jspecify.annotations.NullMarked;
