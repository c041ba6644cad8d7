package io.tidemark.benchmarks.peer;

import io.tidemark.benchmarks.goodput.TrialRunner;
import java.util.List;

/** A loaded system with its own position in the workload. */
interface MeasuredSystem extends AutoCloseable {
    TrialRunner getTrialRunner();

    List<Long> listPids();

    void pauseServers();

    void resumeServers();

    @Override
    void close();
}
