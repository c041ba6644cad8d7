/**
 * The keyword index of a head, on the heap. Rows are in commit order, so a snapshot searches a prefix of them, as one range.
 *
 * <p>Threading: one thread appends. A block's monitor guards its contents. The postings and lengths of published rows never
 * change, so a search that obtained their arrays under the monitor reads them without it.
 */
@NullMarked
package io.tidemark.index.keyword.head;

import org.jspecify.annotations.NullMarked;
