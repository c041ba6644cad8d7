package io.tidemark.reader.replica;

import static io.tidemark.reader.replica.LargeInstallationGate.MIN_LARGE_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class LargeInstallationGateTest {
    @Test
    void onlyALargeInstallationWaitsUntilTheRunningOneHasEnded() throws Exception {
        LargeInstallationGate gate = new LargeInstallationGate();
        List<String> events = new CopyOnWriteArrayList<>();
        FutureTask<Boolean> second = new FutureTask<>(() -> {
            gate.runInstallation(MIN_LARGE_BYTES, () -> events.add("second"));
            return true;
        });
        assertThatThrownBy(() -> gate.runInstallation(MIN_LARGE_BYTES, () -> {
                    Thread thread = Thread.ofPlatform().daemon().start(second);
                    await().until(() -> second.isDone() || thread.getState() == Thread.State.WAITING);
                    gate.runInstallation(MIN_LARGE_BYTES - 1, () -> events.add("small"));
                    throw new IOException("The download failed");
                }))
                .hasMessage("The download failed");
        assertThat(second.get()).isTrue();
        assertThat(events).containsExactly("small", "second");
    }
}
