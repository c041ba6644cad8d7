package io.tidemark.verifier.history;

import io.tidemark.client.WriteRequest;
import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;

/** The highest acknowledged {@code commit_ts} as a function of client time. */
final class Acknowledgments {
    private final TreeMap<Long, Long> maximumTsByNanos = new TreeMap<>();

    Acknowledgments(Collection<Exchange<WriteRequest, Long>> writes) {
        for (Exchange<WriteRequest, Long> write : writes) {
            if (write.response() != null) {
                maximumTsByNanos.merge(write.receivedNanos(), write.response(), Math::max);
            }
        }
        long maximumTs = 0;
        for (Map.Entry<Long, Long> entry : maximumTsByNanos.entrySet()) {
            maximumTs = Math.max(maximumTs, entry.getValue());
            entry.setValue(maximumTs);
        }
    }

    long getMaximumTsBefore(long nanos) {
        Map.Entry<Long, Long> entry = maximumTsByNanos.lowerEntry(nanos);
        return entry == null ? 0 : entry.getValue();
    }
}
