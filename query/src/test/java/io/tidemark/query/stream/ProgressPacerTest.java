package io.tidemark.query.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.proto.PartitionProgress;
import io.tidemark.api.proto.ReaderProgress;
import org.junit.jupiter.api.Test;

class ProgressPacerTest {
    private static final long MILLISECOND_NANOS = 1_000_000;

    private final ProgressPacer pacer = new ProgressPacer(0);

    @Test
    void withoutAnIntervalEveryChangeIsSentOnce() {
        setAppliedTs(1);
        assertThat(pacer.isMessageDue(0)).isTrue();
        assertThat(pacer.takeProgress(0)).isNotNull();
        setAppliedTs(1);
        assertThat(pacer.isMessageDue(MILLISECOND_NANOS)).isFalse();
        assertThat(pacer.takeProgress(MILLISECOND_NANOS)).isNull();
        assertThat(pacer.isMessageDue(150 * MILLISECOND_NANOS)).as("heartbeat").isTrue();
    }

    @Test
    void changeWaitsForTheIntervalOrAResponse() {
        pacer.setDemand(100, 0);
        setAppliedTs(1);
        assertThat(pacer.isMessageDue(99 * MILLISECOND_NANOS)).isFalse();
        assertThat(pacer.isMessageDue(100 * MILLISECOND_NANOS)).isTrue();
        assertThat(pacer.takeProgress(50 * MILLISECOND_NANOS)).isNotNull();
        assertThat(pacer.isMessageDue(100 * MILLISECOND_NANOS)).isFalse();
    }

    @Test
    void changesAreSentAtOnceUntilTheAwaitedTimestamp() {
        pacer.setDemand(100, 2);
        pacer.setDemand(100, 0);
        for (long appliedTs = 1; appliedTs <= 3; appliedTs++) {
            setAppliedTs(appliedTs);
            assertThat(pacer.isMessageDue(appliedTs)).isEqualTo(appliedTs <= 2);
            pacer.takeProgress(appliedTs);
        }
    }

    private void setAppliedTs(long appliedTs) {
        pacer.setProgress(ReaderProgress.newBuilder()
                .addPartitions(PartitionProgress.newBuilder().addPartitions(0).setAppliedTs(appliedTs))
                .build());
    }
}
