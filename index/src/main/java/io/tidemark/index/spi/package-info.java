/**
 * The boundary between row storage and the components that index rows. A row's content never changes; only its end timestamp is set, once. One thread appends to a head and ends rows, while any number of threads read without locks.
 */
@NullMarked
package io.tidemark.index.spi;

import org.jspecify.annotations.NullMarked;
