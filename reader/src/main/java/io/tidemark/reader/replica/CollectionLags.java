package io.tidemark.reader.replica;

import io.tidemark.api.proto.CollectionLag;
import io.tidemark.index.partition.CollectionBacklog;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Describes the collections that are behind their partitions on this reader. */
final class CollectionLags {
    /** Behind one large request, small writes are still accepted until they add up to this. */
    private static final long MIN_FLOOD_BYTES = 1 << 20;

    private CollectionLags() {}

    /** Call it after reading the partitions' applied timestamps, so that no collection is reported too far ahead. */
    static List<CollectionLag> listLags(Collection<Replica> replicas) {
        Map<Long, Long> waitingBytes = new HashMap<>();
        for (Replica replica : replicas) {
            for (CollectionBacklog backlog : replica.getIndex().getBacklogs()) {
                waitingBytes.merge(backlog.getCollectionId(), backlog.getWaitingBytes(), Long::sum);
            }
        }
        List<CollectionLag> lags = new ArrayList<>();
        for (Replica replica : replicas) {
            for (CollectionBacklog backlog : replica.getIndex().getBacklogs()) {
                long appliedTs = backlog.getAppliedTs();
                lags.add(CollectionLag.newBuilder()
                        .setPartition(replica.getPartition())
                        .setCollectionId(backlog.getCollectionId())
                        .setAppliedTs(appliedTs)
                        .setIsFlooded(replica.getIndex().getAppliedTs() - appliedTs > LogFeed.MAX_LAG_MICROS
                                && waitingBytes.getOrDefault(backlog.getCollectionId(), 0L) >= MIN_FLOOD_BYTES)
                        .build());
            }
        }
        return lags;
    }
}
