package io.tidemark.broker.warmup;

import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import io.tidemark.api.proto.NodeReport;
import java.time.Duration;
import java.util.function.LongSupplier;

/** Reports this broker's load, by which the other brokers limit their {@link WarmUp}. Thread-safe. */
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

    public synchronized void fillReport(NodeReport.Builder report) {
        Duration duration = sampleTime.elapsed();
        if (duration.compareTo(MIN_SAMPLE_DURATION) >= 0) {
            rate = 1000f * (searchCountSupplier.getAsLong() - sampleStartCount) / duration.toMillis();
            startSample();
        }
        report.setClientSearchRate(rate);
    }

    /** Reports 0 until {@link #startSample}, because the count includes the searches of a warm-up. */
    synchronized void stopSampling() {
        sampleTime.reset();
        rate = 0;
    }

    synchronized void startSample() {
        sampleStartCount = searchCountSupplier.getAsLong();
        sampleTime.reset().start();
    }
}
