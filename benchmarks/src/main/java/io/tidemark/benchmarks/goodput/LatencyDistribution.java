package io.tidemark.benchmarks.goodput;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.Base64;
import java.util.Map;
import java.util.TreeMap;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;

/** A thread-safe latency histogram. A refusal counts as {@link #REFUSAL_LATENCY}, so it can never improve a percentile. */
public final class LatencyDistribution {
    private static final Duration REFUSAL_LATENCY = Duration.ofSeconds(60);
    private static final long MAX_MICROS = REFUSAL_LATENCY.toNanos() / 1000;

    private final Histogram micros = new Histogram(MAX_MICROS, 3);
    private final Map<String, Long> refusalCounts = new TreeMap<>();

    /** @param histogram HdrHistogram's compressed encoding, in Base64 */
    public record Encoded(String histogram, Map<String, Long> refusals) {}

    synchronized Encoded encodeLatencies() {
        ByteBuffer buffer = ByteBuffer.allocate(micros.getNeededByteBufferCapacity());
        int length = micros.encodeIntoCompressedByteBuffer(buffer);
        return new Encoded(
                Base64.getEncoder().encodeToString(Arrays.copyOf(buffer.array(), length)),
                new TreeMap<>(refusalCounts));
    }

    synchronized void addEncoded(Encoded other) {
        try {
            micros.add(Histogram.decodeFromCompressedByteBuffer(
                    ByteBuffer.wrap(Base64.getDecoder().decode(other.histogram())), MAX_MICROS));
        } catch (DataFormatException e) {
            throw new IllegalArgumentException("an encoded histogram is corrupt", e);
        }
        other.refusals().forEach((code, count) -> refusalCounts.merge(code, count, Long::sum));
    }

    public synchronized void recordNanos(long nanos) {
        micros.recordValue(Math.clamp(nanos / 1000, 0, MAX_MICROS));
    }

    public synchronized void recordRefusal(String code) {
        refusalCounts.merge(code, 1L, Long::sum);
        micros.recordValue(MAX_MICROS);
    }

    public synchronized LatencySummary summarizeLatencies() {
        return new LatencySummary(
                micros.getTotalCount(),
                computePercentileMs(50),
                computePercentileMs(99),
                computePercentileMs(99.9),
                computePercentileMs(100),
                new TreeMap<>(refusalCounts));
    }

    private double computePercentileMs(double percentile) {
        return Math.min(MAX_MICROS, micros.getValueAtPercentile(percentile)) / 1000.0;
    }
}
