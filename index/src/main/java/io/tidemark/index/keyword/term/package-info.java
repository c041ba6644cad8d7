/**
 * Terms as words of 8 bytes, their seeded hash, and a hash table on the heap. Equal terms have equal bytes: no lookup relies on
 * a hash alone. Nothing here synchronizes.
 */
@NullMarked
package io.tidemark.index.keyword.term;

import org.jspecify.annotations.NullMarked;
