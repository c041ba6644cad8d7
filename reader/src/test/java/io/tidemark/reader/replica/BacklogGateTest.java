package io.tidemark.reader.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.proto.PartitionManifest;
import org.junit.jupiter.api.Test;

class BacklogGateTest {
    private static final PartitionManifest UNMERGED = createManifest(1_000_000, 1_000_000);

    private final BacklogGate gate = new BacklogGate();

    @Test
    void waitsOnlyForALargeMergeAfterABacklog() {
        assertThat(gate.isAwaitingMerge(UNMERGED, 0)).isFalse();

        gate.recordBacklog();
        assertThat(gate.isAwaitingMerge(UNMERGED, 0)).isTrue();
        assertThat(gate.isAwaitingMerge(createManifest(2_000_000, 1000, 1000), 0))
                .isFalse();

        gate.recordInstallation();
        assertThat(gate.isAwaitingMerge(UNMERGED, 0)).isFalse();
    }

    @Test
    void stopsWaitingAtItsDeadline() {
        gate.recordBacklog();
        assertThat(gate.isAwaitingMerge(UNMERGED, 5)).isTrue();
        assertThat(gate.isAwaitingMerge(UNMERGED, 5 + BacklogGate.MAX_WAIT_NANOS))
                .isFalse();
    }

    private static PartitionManifest createManifest(int... rowCounts) {
        PartitionManifest.Builder manifest = PartitionManifest.newBuilder();
        for (int index = 0; index < rowCounts.length; index++) {
            manifest.addSegmentsBuilder().setThroughTs(index + 1L).setRowCount(rowCounts[index]);
        }
        return manifest.build();
    }
}
