/**
 * Document text, client vectors and attributes by row. Each value is compressed by itself, with a dictionary that is built
 * only from the rows of its own file, so an erased row leaves nothing in a later dictionary. One writer, lock-free readers.
 * See {@code journal/stored-compression.md}.
 */
@NullMarked
package io.tidemark.index.stored;

import org.jspecify.annotations.NullMarked;
