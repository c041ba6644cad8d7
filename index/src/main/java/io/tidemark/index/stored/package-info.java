/**
 * Document text and client vectors by row. They are uncompressed, so a fetch or a merge is one copy. One writer, lock-free readers.
 */
@NullMarked
package io.tidemark.index.stored;

import org.jspecify.annotations.NullMarked;
