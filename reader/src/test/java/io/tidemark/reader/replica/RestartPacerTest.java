package io.tidemark.reader.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RestartPacerTest {
    private final List<String> events = new ArrayList<>();

    @Test
    void pacesARestartUntilItIsStopped() {
        RestartPacer pacer = new RestartPacer(true, this::runPacedStep);

        pacer.runStep(() -> events.add("first"));
        pacer.stopPacing();
        pacer.runStep(() -> events.add("second"));

        assertThat(events).containsExactly("first", "wait", "second");
    }

    @Test
    void doesNotPaceAFirstStart() {
        new RestartPacer(false, this::runPacedStep).runStep(() -> events.add("first"));

        assertThat(events).containsExactly("first");
    }

    private void runPacedStep(Runnable step) {
        step.run();
        events.add("wait");
    }
}
