package io.tidemark.controller.placement;

import io.tidemark.api.proto.PartitionManifest;
import io.tidemark.api.proto.SegmentInfo;
import java.util.Arrays;
import java.util.List;

/** What each partition costs a reader, relative to the mean: half for its size and half for its call rate. */
final class PartitionWeights {
    // Every partition counts as this much larger and busier, so that noise in small figures moves no replica.
    private static final double BASE_ROW_COUNT = 50_000;
    private static final double BASE_CALLS_PER_SECOND = 50;

    private PartitionWeights() {}

    static long countRows(PartitionManifest manifest) {
        return manifest.getSegmentsList().stream()
                .mapToLong(SegmentInfo::getRowCount)
                .sum();
    }

    static double[] computeWeights(List<PartitionManifest> manifests, double[] callsPerSecond) {
        double[] rowCounts =
                manifests.stream().mapToDouble(PartitionWeights::countRows).toArray();
        double meanRowCount = Arrays.stream(rowCounts).average().orElse(0);
        double meanCallsPerSecond = Arrays.stream(callsPerSecond).average().orElse(0);
        double[] weights = new double[rowCounts.length];
        Arrays.setAll(
                weights,
                partition -> (rowCounts[partition] + BASE_ROW_COUNT) / (meanRowCount + BASE_ROW_COUNT) / 2
                        + (callsPerSecond[partition] + BASE_CALLS_PER_SECOND)
                                / (meanCallsPerSecond + BASE_CALLS_PER_SECOND)
                                / 2);
        return weights;
    }
}
