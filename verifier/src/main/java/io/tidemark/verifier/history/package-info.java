/**
 * What clients sent and received, and its check against promises P1 to P7. Times are readings of one monotonic clock. Clients append concurrently; a history is checked only after they have stopped.
 */
@NullMarked
package io.tidemark.verifier.history;

import org.jspecify.annotations.NullMarked;
