package io.tidemark.broker.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import io.tidemark.testsupport.ExpectedFailure;
import io.tidemark.testsupport.FakeController;
import java.time.Instant;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FreshnessProofTest {
    private long nowNanos;
    private long nanosPerRead;
    private long wallClockOffsetSeconds;
    private final FakeController controller = new FakeController(8, 1_000_000_000_000L);
    private final FreshnessProof proof = new FreshnessProof(
            controller,
            new Ticker() {
                @Override
                public long read() {
                    nowNanos += nanosPerRead;
                    return nowNanos;
                }
            },
            () -> Instant.ofEpochSecond(wallClockOffsetSeconds, nowNanos));

    @Test
    void requiresTheOldestCutThatWasRequestedWithinTheBound() {
        assertThat(proof.getFreshTs(0)).isEqualTo(FreshnessProof.NO_PROOF);
        long firstTs = controller.advanceTimestamp(1);
        proof.requestProof();
        nowNanos = TimeUnit.SECONDS.toNanos(1);
        long secondTs = controller.advanceTimestamp(1);
        proof.requestProof();

        assertThat(proof.getFreshTs(TimeUnit.MILLISECONDS.toNanos(1_900))).isEqualTo(firstTs);
        assertThat(proof.getFreshTs(TimeUnit.SECONDS.toNanos(2))).isEqualTo(secondTs);
        assertThat(proof.getFreshTs(TimeUnit.SECONDS.toNanos(3))).isEqualTo(FreshnessProof.NO_PROOF);
    }

    @Test
    void replyThatArrivesAfterAPauseProvesNothing() {
        nanosPerRead = TimeUnit.SECONDS.toNanos(60);

        proof.requestProof();

        assertThat(proof.getFreshTs(nowNanos)).isEqualTo(FreshnessProof.NO_PROOF);
    }

    /** During a suspension, only the wall clock advances. A step back can hide one. */
    @ParameterizedTest
    @ValueSource(longs = {2, 3_600, -3_600, 100_000_000_000L, -100_000_000_000L})
    void wallClockStepExpiresOnlyTheEarlierProofs(long stepSeconds) {
        proof.requestProof();
        nowNanos++;
        wallClockOffsetSeconds = stepSeconds;
        long writeTs = controller.advanceTimestamp(1);

        assertThat(proof.getFreshTs(nowNanos)).isEqualTo(FreshnessProof.NO_PROOF);
        proof.requestProof();
        nowNanos += TimeUnit.SECONDS.toNanos(1);
        assertThat(proof.getFreshTs(nowNanos)).isEqualTo(writeTs);
    }

    @Test
    void proofThatIsRequestedAfterTheArrivalHoldsAtAnyWallClock() {
        long arrivalNanos = nowNanos++;
        long writeTs = controller.advanceTimestamp(1);
        proof.requestProof();
        wallClockOffsetSeconds = 3_600;

        assertThat(proof.getFreshTs(arrivalNanos)).isEqualTo(writeTs);
    }

    @Test
    void laggingSnapshotIsConfirmedWhileTheClocksRun() {
        long proofTs = controller.advanceTimestamp(1);
        proof.requestProof();
        long arrivalNanos = TimeUnit.MILLISECONDS.toNanos(1_949);
        nowNanos = TimeUnit.SECONDS.toNanos(30);

        assertThat(proof.confirmSnapshot(proofTs, proofTs + 30_000_000, arrivalNanos))
                .isTrue();
        assertThat(proof.getFreshTs(arrivalNanos)).isEqualTo(proofTs);
    }

    @Test
    void laterTimestampOfAnotherNodeRevokesTheProofs() {
        nanosPerRead = 1;
        long proofTs = controller.advanceTimestamp(1);
        proof.requestProof();
        long laterTs = controller.advanceTimestamp(2_100_000);
        long arrivalNanos = nowNanos;

        assertThat(proof.confirmSnapshot(proofTs, laterTs, arrivalNanos)).isFalse();
        assertThat(proof.hasRevocationSince(arrivalNanos)).isTrue();
        assertThat(proof.getFreshTs(arrivalNanos)).isEqualTo(laterTs);
        assertThat(proof.getFreshTs(nowNanos)).isEqualTo(laterTs);
    }

    /** The readers are on the broker's machine, so they report no later timestamp either. */
    @Test
    @ExpectedFailure(bug = "n16_stopped_clocks_answer_stale", message = "the snapshot from before the stop")
    void brokerThatIsStoppedWithItsReadersRefusesItsOldSnapshot() {
        long snapshotTs = controller.advanceTimestamp(1);
        proof.requestProof();
        controller.advanceTimestamp(60_000_000);

        assertThat(proof.getFreshTs(nowNanos) <= snapshotTs && proof.confirmSnapshot(snapshotTs, snapshotTs, nowNanos))
                .as("whether the snapshot from before the stop is served")
                .isFalse();
    }

    @Test
    void clusterTimeAdvancesWithoutTheController() {
        proof.requestProof();
        controller.setReachable(false);
        nowNanos = TimeUnit.SECONDS.toNanos(7);
        proof.requestProof();

        assertThat(proof.estimateCurrentTs())
                .isEqualTo(controller.getLatestCut().getTs() + 7_000_000);
    }
}
