/** Compact arrays and byte storage, on and off the Java heap, and the verification of mapped files. Only the latter synchronizes. */
@NullMarked
package io.tidemark.index.io;

import org.jspecify.annotations.NullMarked;
