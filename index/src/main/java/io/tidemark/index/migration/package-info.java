/**
 * Reads the primary data of segments that release 0.3.0 wrote: keys, timestamps, client versions, attributes, text and
 * client vectors. Their keyword, vector and attribute indexes are never read. The indexer replaces each such segment with
 * one that the current writers build, and a reader loads a partition only after that. Instances are confined to one
 * thread. See {@code journal/segment-migration.md}.
 */
@NullMarked
package io.tidemark.index.migration;

import org.jspecify.annotations.NullMarked;
