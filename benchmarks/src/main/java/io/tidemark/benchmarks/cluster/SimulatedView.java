package io.tidemark.benchmarks.cluster;

import com.google.protobuf.ByteString;
import io.tidemark.api.cluster.ClusterView;
import io.tidemark.api.proto.AnalyzerKind;
import io.tidemark.api.proto.Assignment;
import io.tidemark.api.proto.Collection;
import io.tidemark.api.proto.Cut;
import io.tidemark.api.proto.ErasurePlan;
import io.tidemark.api.proto.LogShard;
import io.tidemark.api.proto.PartitionManifest;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** A fixed placement and one collection. Cuts follow the machine's clock, so all processes agree without a message. */
public record SimulatedView(int partitionCount, List<Assignment> assignments, Map<Integer, PartitionManifest> manifests)
        implements ClusterView {
    /** The controller's interval under sustained writes. */
    public static final long CUT_INTERVAL_MICROS = 40_000;

    public SimulatedView(int partitionCount, List<Assignment> assignments) {
        this(partitionCount, assignments, Map.of());
    }

    public static long readLatestTs() {
        return TimeUnit.MILLISECONDS.toMicros(System.currentTimeMillis()) / CUT_INTERVAL_MICROS * CUT_INTERVAL_MICROS;
    }

    @Override
    public Cut getLatestCut() {
        return Cut.newBuilder().setTs(readLatestTs()).build();
    }

    @Override
    public int getPartitionCount() {
        return partitionCount;
    }

    @Override
    public List<Assignment> getAssignments() {
        return assignments;
    }

    @Override
    public Collection findCollection(String name) {
        return Collection.newBuilder()
                .setId(1)
                .setName(name)
                .setPartitionCount(partitionCount)
                .setAnalyzer(AnalyzerKind.STANDARD)
                .build();
    }

    @Override
    public ByteString getCursorKey() {
        return ByteString.copyFromUtf8("the cursor key of a simulated cluster");
    }

    @Override
    public List<LogShard> getLogShards() {
        return List.of(LogShard.getDefaultInstance());
    }

    @Override
    public Iterable<Collection> listCollections(String afterName) {
        return List.of();
    }

    @Override
    public boolean isCollectionDropped(long collectionId) {
        return false;
    }

    @Override
    public boolean isIndexingPaused() {
        return false;
    }

    @Override
    public long getDroppedTs(long collectionId) {
        return 0;
    }

    @Override
    public long getGcHorizonTs() {
        return 0;
    }

    @Override
    public long getLogTruncatedTs() {
        return 0;
    }

    @Override
    public PartitionManifest getManifest(int partition) {
        return manifests.getOrDefault(partition, PartitionManifest.getDefaultInstance());
    }

    @Override
    public ErasurePlan getErasurePlan() {
        return ErasurePlan.getDefaultInstance();
    }
}
