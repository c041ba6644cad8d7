/** Overlaps cache misses on mapped files. */
@NullMarked
package io.tidemark.index.memory;

import org.jspecify.annotations.NullMarked;
