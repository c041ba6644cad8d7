package io.tidemark.query.batch;

import io.tidemark.api.proto.Lane;
import java.util.BitSet;

/** What the queries of a batch read. Nobody changes {@code partitions}. */
public record BatchScope(Lane lane, long collectionId, long snapshotTs, BitSet partitions) {
    public BatchScope withPartitions(BitSet subset) {
        return new BatchScope(lane, collectionId, snapshotTs, subset);
    }
}
