package io.tidemark.testsupport;

import java.time.Duration;
import org.awaitility.Awaitility;
import org.awaitility.core.ConditionFactory;

/** Awaitility's configuration for servers that run in the test's JVM. */
public final class Polling {
    private Polling() {}

    /** The result is reusable. It polls at once and on the caller's thread, and installs no exception handler. */
    public static ConditionFactory createPoller(Duration timeout, Duration pollInterval) {
        return Awaitility.await()
                .atMost(timeout)
                .pollDelay(Duration.ZERO)
                .pollInterval(pollInterval)
                .pollInSameThread()
                .dontCatchUncaughtExceptions();
    }
}
