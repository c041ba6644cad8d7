package io.tidemark.controller.catalog;

import com.google.common.collect.TreeMultimap;
import io.tidemark.controller.proto.StateSnapshot;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** When the lease of each hidden collection ends. */
final class CollectionLeases {
    private final Map<Long, Long> endTsById = new HashMap<>();
    private final TreeMultimap<Long, Long> idsByEndTs = TreeMultimap.create();

    CollectionLeases(StateSnapshot snapshot) {
        snapshot.getLeaseEndTimestampsMap().forEach(this::setLease);
    }

    void setLease(long collectionId, long endTs) {
        removeLease(collectionId);
        endTsById.put(collectionId, endTs);
        idsByEndTs.put(endTs, collectionId);
    }

    void extendLeases(long skipMicros) {
        Map.copyOf(endTsById).forEach((collectionId, endTs) -> setLease(collectionId, endTs + skipMicros));
    }

    boolean hasLease(long collectionId) {
        return endTsById.containsKey(collectionId);
    }

    void removeLease(long collectionId) {
        Long endTs = endTsById.remove(collectionId);
        if (endTs != null) {
            idsByEndTs.remove(endTs, collectionId);
        }
    }

    /** Returns the ids of the collections whose lease ends at or below {@code ts}, in one order on all members. */
    List<Long> listExpiredIds(long ts) {
        return idsByEndTs.asMap().headMap(ts, true).values().stream()
                .flatMap(ids -> ids.stream())
                .toList();
    }

    void writeSnapshot(StateSnapshot.Builder snapshot) {
        snapshot.putAllLeaseEndTimestamps(endTsById);
    }
}
