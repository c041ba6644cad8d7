package io.tidemark.api.cluster;

import io.tidemark.api.proto.AcceptedLoss;
import io.tidemark.api.proto.Collection;
import io.tidemark.api.proto.LostSnapshots;
import io.tidemark.api.proto.PartitionManifest;
import java.util.List;
import java.util.Optional;

/** Reads the accepted losses that a manifest records. */
public final class AcceptedLosses {
    private AcceptedLosses() {}

    /** Returns them oldest first. A loss that release 0.4.0 applied counts for every collection that existed then. */
    public static List<AcceptedLoss> listLosses(PartitionManifest manifest) {
        long lossTs = manifest.getLossTs();
        return lossTs == 0 || manifest.getLossesCount() > 0
                ? manifest.getLossesList()
                : List.of(AcceptedLoss.newBuilder()
                        .setTs(lossTs)
                        .setFlushedTs(lossTs)
                        .setThroughTs(lossTs)
                        .build());
    }

    /** Returns the snapshots that losses have ended. An element without collections stands for all of them. */
    public static List<LostSnapshots> listLostSnapshots(PartitionManifest manifest) {
        return manifest.getGcHorizonTs() == 0 || manifest.getLostSnapshotsCount() > 0
                ? manifest.getLostSnapshotsList()
                : List.of(LostSnapshots.newBuilder()
                        .setBeforeTs(manifest.getGcHorizonTs())
                        .build());
    }

    public static boolean isSnapshotLost(PartitionManifest manifest, long collectionId, long snapshotTs) {
        return areSnapshotsLost(manifest, collectionId, snapshotTs, snapshotTs);
    }

    /** Returns true if one loss has ended all snapshots from {@code firstTs} through {@code lastTs}. */
    public static boolean areSnapshotsLost(PartitionManifest manifest, long collectionId, long firstTs, long lastTs) {
        return lastTs < manifest.getGcHorizonTs()
                && listLostSnapshots(manifest).stream()
                        .anyMatch(lost -> lost.getAfterTs() < firstTs
                                && lastTs < lost.getBeforeTs()
                                && (lost.getCollectionIdsCount() == 0
                                        || lost.getCollectionIdsList().contains(collectionId)));
    }

    /** Returns the latest loss that may have changed documents of {@code collection}, which spans the partition. */
    public static Optional<AcceptedLoss> findLatestLoss(PartitionManifest manifest, Collection collection) {
        return listLosses(manifest).reversed().stream()
                .filter(loss -> loss.getCollectionIdsCount() > 0
                        ? loss.getCollectionIdsList().contains(collection.getId())
                        : collection.getCreatedTs() <= loss.getThroughTs())
                .findFirst();
    }
}
