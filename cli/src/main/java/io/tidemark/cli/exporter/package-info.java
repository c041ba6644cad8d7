/** The export file format, and the writing of one pinned snapshot in it. Only pin renewal and encoding use other threads. */
@NullMarked
package io.tidemark.cli.exporter;

import org.jspecify.annotations.NullMarked;
