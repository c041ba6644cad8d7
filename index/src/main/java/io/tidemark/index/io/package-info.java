/** Compact arrays and byte storage, on and off the Java heap. Nothing here synchronizes. */
@NullMarked
package io.tidemark.index.io;

import org.jspecify.annotations.NullMarked;
