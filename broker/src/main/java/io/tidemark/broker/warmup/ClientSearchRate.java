package io.tidemark.broker.warmup;

import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import io.tidemark.api.proto.NodeReport;
import java.time.Duration;
import java.util.function.LongSupplier;

/** The searches a second of this broker's clients, to which each broker's {@link WarmUp} yields. Thread-safe. */
public final class ClientSearchRate {
    private static final Duration MIN_SAMPLE_DURATION = Duration.ofSeconds(1);

    private final LongSupplier searchCountSupplier;

    // Guarded by this.
    private final Stopwatch sampleTime;
    private long sampleStartCount;
    private float rate;

    public ClientSearchRate(LongSupplier searchCountSupplier, Ticker ticker) {
        this.searchCountSupplier = searchCountSupplier;
        sampleTime = Stopwatch.createStarted(ticker);
    }

    public void fillReport(NodeReport.Builder report) {
        report.setClientSearchRate(sampleRate());
    }

    /** The count of the unfinished sample is a lower bound of its rate, so a rise shows at once. */
    synchronized float sampleRate() {
        Duration duration = sampleTime.elapsed();
        long searchCount = searchCountSupplier.getAsLong();
        if (duration.compareTo(MIN_SAMPLE_DURATION) >= 0) {
            rate = 1000f * (searchCount - sampleStartCount) / duration.toMillis();
            sampleStartCount = searchCount;
            sampleTime.reset().start();
        }
        return Math.max(rate, (float) (searchCount - sampleStartCount));
    }
}
