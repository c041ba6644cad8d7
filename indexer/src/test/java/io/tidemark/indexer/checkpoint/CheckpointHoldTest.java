package io.tidemark.indexer.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.cluster.RunningTime;
import io.tidemark.api.proto.TimestampRange;
import io.tidemark.indexer.StateMachineController;
import io.tidemark.indexer.fake.FakeCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CheckpointHoldTest {
    private static String formatKey(int minute) {
        return Checkpoints.formatKey(TimeUnit.MINUTES.toMicros(minute));
    }

    @Test
    void keepsTheCheckpointsThatFollowTheRestoreOfAnOldCopy(@TempDir Path directory) throws IOException {
        var hold = new CheckpointHold(
                new FakeCluster(directory, new StateMachineController(1)).store, Duration.ofHours(2));
        List<String> keys = new ArrayList<>(List.of(formatKey(1)));
        for (int minute = 303; minute < 400; minute++) {
            keys.add(formatKey(minute));
            keys.retainAll(hold.selectCheckpointKeys(keys, TimeUnit.MINUTES.toMicros(minute)));
        }

        assertThat(keys)
                .contains(formatKey(303), formatKey(314), formatKey(315))
                .doesNotContain(formatKey(316));
        assertThat(hold.selectCheckpointKeys(keys, TimeUnit.MINUTES.toMicros(420)))
                .doesNotContain(formatKey(314));
    }

    @Test
    void aSkipOfTheTimestampsDoesNotEndTheHold(@TempDir Path directory) throws IOException {
        var hold = new CheckpointHold(
                new FakeCluster(directory, new StateMachineController(1)).store, Duration.ofMinutes(5));
        RunningTime time = new RunningTime(List.of(TimestampRange.newBuilder()
                .setAfterTs(TimeUnit.MINUTES.toMicros(20))
                .setBeforeTs(TimeUnit.MINUTES.toMicros(500))
                .build()));
        List<String> keys = List.of(formatKey(10), formatKey(18), formatKey(19), formatKey(20), formatKey(501));

        assertThat(hold.selectCheckpointKeys(keys, TimeUnit.MINUTES.toMicros(502), time))
                .containsExactlyInAnyOrderElementsOf(keys.subList(1, 5));
        assertThat(hold.selectCheckpointKeys(keys, TimeUnit.MINUTES.toMicros(506), time))
                .containsExactly(formatKey(501));
    }
}
