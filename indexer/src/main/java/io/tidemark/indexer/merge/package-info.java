/**
 * Writes and uploads the output of flushes and merges. A task returns a manifest edit, which the coordinator commits.
 */
@NullMarked
package io.tidemark.indexer.merge;

import org.jspecify.annotations.NullMarked;
