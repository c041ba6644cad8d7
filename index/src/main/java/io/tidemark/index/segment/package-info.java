/**
 * Heads and segments: their rows, files and merges. A segment's files are immutable. Its end timestamps are in
 * native memory, where one thread at a time sets them in ascending order while any thread reads without locks. A row
 * ends at the commit timestamp of the next operation on its key.
 */
@NullMarked
package io.tidemark.index.segment;

import org.jspecify.annotations.NullMarked;
