/**
 * The reader's side of each broker's stream. Requests arrive on Netty event loops and responses are sent from any thread.
 * A call gets at most one response, and the heap held for one stream is bounded even if its broker stops reading.
 */
@NullMarked
package io.tidemark.reader.rpc;

import org.jspecify.annotations.NullMarked;
