package io.tidemark.benchmarks.scale;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.common.primitives.ImmutableLongArray;
import io.tidemark.benchmarks.replay.ReplayListener;
import io.tidemark.benchmarks.replay.Replayer;
import io.tidemark.client.ChangesResponse;
import io.tidemark.client.TidemarkClientException;
import io.tidemark.client.WriteRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;

/** Records the commit timestamp of each write of one replay. Thread-safe. */
final class CommitRecorder implements ReplayListener {
    private static final int PAGE_SIZE = 4096;
    /** Twice the time after which a client gives up on a write, which is longer than the write's commit deadline. */
    private static final long UNKNOWN_WINDOW_MICROS = 15_000_000;

    private static final Duration FEED_POLL_INTERVAL = Duration.ofMillis(200);
    private static final Duration FEED_TIMEOUT = Duration.ofMinutes(10);

    private final CommitRecord.Replay replay;
    private final List<long[]> timestampPages = new ArrayList<>();
    private final Map<WriteRequest, Integer> unknownWriteNumbers = new HashMap<>();
    private final RangeSet<Long> unknownWindows = TreeRangeSet.create();
    private long lastCommitTs;

    /** @param watermarkTs the cluster's, before the first write */
    CommitRecorder(CommitRecord.Replay replay, long watermarkTs) {
        this.replay = replay;
        lastCommitTs = watermarkTs;
    }

    @Override
    public synchronized void onNumberedWriteCommitted(int writeNumber, long commitTs) {
        while (timestampPages.size() <= writeNumber / PAGE_SIZE) {
            timestampPages.add(new long[PAGE_SIZE]);
        }
        timestampPages.get(writeNumber / PAGE_SIZE)[writeNumber % PAGE_SIZE] = commitTs;
        lastCommitTs = Math.max(lastCommitTs, commitTs);
    }

    @Override
    public synchronized void onNumberedWriteFailed(
            int writeNumber, WriteRequest request, TidemarkClientException failure) {
        if (failure.isOutcomeUnknown()) {
            // During an outage lastCommitTs stands still, so the clock estimates the cluster's time too.
            long nowTs = Math.max(lastCommitTs, TimeUnit.MILLISECONDS.toMicros(System.currentTimeMillis()));
            long deadlineTs =
                    Objects.requireNonNullElse(failure.getError().commitDeadlineTs(), nowTs + UNKNOWN_WINDOW_MICROS);
            unknownWriteNumbers.put(request, writeNumber);
            unknownWindows.add(Range.closed(Math.min(lastCommitTs, deadlineTs) - UNKNOWN_WINDOW_MICROS, deadlineTs));
        }
    }

    /**
     * Looks for the writes of unknown outcome in the change feed. No write may be in flight.
     *
     * @param changeFeed returns the page after a timestamp
     */
    synchronized CommitRecord finishRecord(LongFunction<ChangesResponse> changeFeed) {
        long deadlineNanos = System.nanoTime() + FEED_TIMEOUT.toNanos();
        for (Range<Long> window : unknownWindows.asRanges()) {
            for (long afterTs = window.lowerEndpoint();
                    afterTs < window.upperEndpoint() && !unknownWriteNumbers.isEmpty(); ) {
                if (System.nanoTime() - deadlineNanos > 0) {
                    throw new IllegalStateException(
                            "the change feed reached only " + afterTs + " of " + window + " in " + FEED_TIMEOUT);
                }
                ChangesResponse page = changeFeed.apply(afterTs);
                for (ChangesResponse.Change change : page.changes()) {
                    Integer writeNumber =
                            unknownWriteNumbers.remove(new WriteRequest(change.upserts(), change.deletes()));
                    if (writeNumber != null) {
                        onNumberedWriteCommitted(writeNumber, change.commitTs());
                    }
                }
                if (page.changes().isEmpty()) {
                    Replayer.waitUntil(System.nanoTime() + FEED_POLL_INTERVAL.toNanos());
                }
                afterTs = page.throughTs();
            }
        }
        ImmutableLongArray.Builder timestamps = ImmutableLongArray.builder();
        timestampPages.forEach(timestamps::addAll);
        return new CommitRecord(replay, timestamps.build());
    }
}
