package io.tidemark.reader.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.tidemark.api.proto.Epoch;
import io.tidemark.api.proto.EpochHistory;
import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.testsupport.FakeController;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DeltaCheckpointTest {
    private static final long CHECKPOINT_TS = 2000;
    private static final List<SegmentInfo> RUNS =
            List.of(SegmentInfo.newBuilder().setName("run").build());

    @Test
    void runsAreRestoredOnlyIfTheControllersHaveTheirCut(@TempDir Path directory) throws IOException {
        Epoch first = Epoch.newBuilder().setId(1).build();
        Epoch afterRestart =
                Epoch.newBuilder().setId(2).setAfterTs(CHECKPOINT_TS).build();
        Epoch afterRestore =
                Epoch.newBuilder().setId(3).setAfterTs(CHECKPOINT_TS - 1).build();
        createCheckpoint(CHECKPOINT_TS, first).writeRuns(directory, 0, RUNS);

        assertThat(createCheckpoint(9000, first, afterRestart).readRuns(directory, 0))
                .isEqualTo(RUNS);
        assertThatIOException()
                .isThrownBy(() -> createCheckpoint(9000, first, afterRestore).readRuns(directory, 0))
                .withMessageContaining("history");
    }

    private static DeltaCheckpoint createCheckpoint(long latestTs, Epoch... epochs) {
        FakeController view = new FakeController(1, latestTs) {
            @Override
            public EpochHistory getEpochHistory() {
                return EpochHistory.newBuilder().addAllEpochs(List.of(epochs)).build();
            }
        };
        return new DeltaCheckpoint(0, view, 0);
    }
}
