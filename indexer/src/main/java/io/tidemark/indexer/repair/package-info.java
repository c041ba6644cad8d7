/**
 * Finds damaged objects and rebuilds their segments. See {@code docs/object-integrity.md}.
 */
@NullMarked
package io.tidemark.indexer.repair;

import org.jspecify.annotations.NullMarked;
