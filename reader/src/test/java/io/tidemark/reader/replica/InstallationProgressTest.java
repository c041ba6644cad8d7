package io.tidemark.reader.replica;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class InstallationProgressTest {
    private final InstallationProgress progress = new InstallationProgress();

    @Test
    void slowInstallationStallsOnlyWithoutActivity() {
        progress.recordStart(1, 0);
        progress.detectStall(100, 90);
        assertThat(progress.isProgressing()).isTrue();
        assertThat(progress.needsReplacement(2, true)).isFalse();
        progress.detectStall(100, 101);
        assertThat(progress.isProgressing()).isFalse();
        assertThat(progress.needsReplacement(2, false)).isTrue();
        progress.recordEnd();
        progress.detectStall(100, 200);
        assertThat(progress.needsReplacement(2, true)).isFalse();
    }

    @Test
    void stallEndsWhileADownloadRunsWithoutFurtherFailures() {
        progress.recordStart(1, 0);
        progress.recordFailure(1);
        progress.recordFailure(95);
        progress.detectStall(100, 90);
        assertThat(progress.isStallOngoing()).isTrue();
        progress.detectStall(110, 100);
        assertThat(progress.isStallOngoing()).isFalse();
        progress.detectStall(110, 111);
        assertThat(progress.isStallOngoing()).isTrue();
    }

    @Test
    void failuresNeedAReplacementOnlyIfTheStoreWorksForOthersOrTheDeltaIsFull() {
        progress.recordStart(1, 0);
        progress.recordFailure(1);
        progress.recordFailure(100);
        progress.detectStall(100, 90);
        assertThat(progress.needsReplacement(1, false)).isFalse();
        assertThat(progress.needsReplacement(1, true)).isTrue();
        progress.recordStart(2, 101);
        assertThat(progress.needsReplacement(2, false)).isTrue();
    }
}
