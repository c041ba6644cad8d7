package io.tidemark.log;

import io.tidemark.api.proto.WriteRecord;
import java.util.concurrent.CompletableFuture;

/**
 * A write request whose caller is waiting.
 *
 * @param expiryNanos the writer's clock at which the caller's timeout ends
 */
record PendingRecord(WriteRecord record, long expiryNanos, CompletableFuture<Long> result) {
    boolean isExpired(long nowNanos) {
        return nowNanos - expiryNanos >= 0;
    }
}
