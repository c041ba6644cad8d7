/** Compact arrays and byte storage, on and off the Java heap, and the verified images of files. Only the latter synchronize. */
@NullMarked
package io.tidemark.index.io;

import org.jspecify.annotations.NullMarked;
