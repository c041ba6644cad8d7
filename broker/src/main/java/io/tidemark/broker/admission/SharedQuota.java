package io.tidemark.broker.admission;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A fixed number of bytes or requests that collections share. A collection leaves free as much as it holds, up to a quarter of
 * the capacity, so it cannot take all from the others. A null name belongs to no collection. Thread-safe.
 */
public final class SharedQuota {
    private final long capacity;

    // Guarded by this.
    private final Map<String, Long> amountsByCollection = new HashMap<>();
    private long freeAmount;

    public SharedQuota(long capacity) {
        this.capacity = capacity;
        this.freeAmount = capacity;
    }

    public synchronized boolean tryAcquire(@Nullable String collectionName, long amount) {
        if (!canAcquire(collectionName, amount)) {
            return false;
        }
        addAmount(collectionName, amount);
        return true;
    }

    public void releaseAmount(@Nullable String collectionName, long amount) {
        if (amount > 0) {
            addAmount(collectionName, -amount);
        }
    }

    synchronized boolean canAcquire(@Nullable String collectionName, long amount) {
        return freeAmount >= amount + Math.min(getHeldAmount(collectionName), capacity / 4);
    }

    synchronized long getFreeAmount() {
        return freeAmount;
    }

    synchronized long getHeldAmount(@Nullable String collectionName) {
        return collectionName == null ? 0 : amountsByCollection.getOrDefault(collectionName, 0L);
    }

    /** Does not check the capacity. */
    synchronized void addAmount(@Nullable String collectionName, long amount) {
        freeAmount -= amount;
        if (collectionName != null && amount != 0) {
            amountsByCollection.merge(collectionName, amount, (held, added) -> held + added == 0 ? null : held + added);
        }
    }
}
