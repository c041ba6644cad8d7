package io.tidemark.indexer.gc;

import com.google.common.base.Ascii;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.api.proto.NodeReport;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.lucene.util.IORunnable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Isolates the steps of garbage collection from each other's failures, and reports each failure until it ends. */
final class GarbageCollectionSteps {
    private static final Logger LOG = LoggerFactory.getLogger(GarbageCollectionSteps.class);
    /** Every heartbeat carries the messages. */
    private static final int MAX_MESSAGE_LENGTH = 500;

    private final Map<String, String> failuresByStep = new ConcurrentHashMap<>();

    /** Runs the step if it is due or its previous run failed. Returns false if it fails. */
    @CanIgnoreReturnValue
    boolean runStep(String name, boolean isDue, IORunnable step) {
        if (!isDue && !failuresByStep.containsKey(name)) {
            return true;
        }
        try {
            step.run();
        } catch (IOException | RuntimeException failure) {
            if (failuresByStep.put(name, Ascii.truncate(failure.toString(), MAX_MESSAGE_LENGTH, "...")) == null) {
                LOG.warn("Garbage collection of {} failed; retrying", name, failure);
            }
            return false;
        }
        if (failuresByStep.remove(name) != null) {
            LOG.info("Garbage collection of {} has recovered", name);
        }
        return true;
    }

    void fillReport(NodeReport.Builder report) {
        report.putAllGarbageCollectionFailures(failuresByStep);
    }
}
