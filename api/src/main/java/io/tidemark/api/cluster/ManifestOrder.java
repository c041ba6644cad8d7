package io.tidemark.api.cluster;

import io.tidemark.api.proto.PartitionManifest;

/** Orders the manifests of one partition. */
public final class ManifestOrder {
    private ManifestOrder() {}

    /** Returns true if {@code manifest} has a flush or a change of segments that {@code other} lacks. */
    public static boolean isNewer(PartitionManifest manifest, PartitionManifest other) {
        return manifest.getVersion() > other.getVersion() || manifest.getFlushedTs() > other.getFlushedTs();
    }
}
