/**
 * The merge tree: a root scatters a batch to mergers, and each merger to readers. A batch for few readers skips the first
 * level. A query's results cover each of its partitions exactly once, at one snapshot. No method blocks.
 */
@NullMarked
package io.tidemark.query.tree;

import org.jspecify.annotations.NullMarked;
