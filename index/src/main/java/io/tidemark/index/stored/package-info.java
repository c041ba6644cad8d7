/**
 * Document text, client vectors and attributes by row. Values are compressed in small LZ4 blocks, with a dictionary that
 * is sampled from rows of the same file, so an erased row leaves nothing in a later file. One writer, lock-free readers.
 * See {@code journal/stored-compression.md}.
 */
@NullMarked
package io.tidemark.index.stored;

import org.jspecify.annotations.NullMarked;
