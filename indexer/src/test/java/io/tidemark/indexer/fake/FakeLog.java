package io.tidemark.indexer.fake;

import com.google.common.util.concurrent.Uninterruptibles;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.log.LogClient;
import io.tidemark.api.log.Mutation;
import io.tidemark.api.proto.WriteRecord;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** An in-memory log whose timestamps advance only when the test appends. */
public final class FakeLog implements LogClient {
    private static final long TS_STEP = 1000;
    private static final int MAX_BATCH_RECORD_COUNT = 16;

    public final AtomicInteger openSubscriptionCount = new AtomicInteger();
    public final AtomicLong deliveredMutationCount = new AtomicLong();
    public volatile long truncatedTs;
    public volatile boolean isDeliveryPaused;

    private final List<WriteRecord> records = new ArrayList<>(List.of(WriteRecord.getDefaultInstance()));

    public synchronized long getLatestTs() {
        return records.size() * TS_STEP;
    }

    public synchronized long commitRecord(WriteRecord record) {
        records.add(record);
        notifyAll();
        return getLatestTs();
    }

    public synchronized List<Mutation> listMutations(long afterTs, long throughTs) {
        List<Mutation> mutations = new ArrayList<>();
        for (int index = (int) (afterTs / TS_STEP); index < throughTs / TS_STEP; index++) {
            WriteRecord record = records.get(index);
            for (var operation : record.getOperationsList()) {
                mutations.add(new Mutation((index + 1) * TS_STEP, record.getCollectionId(), operation));
            }
        }
        return mutations;
    }

    @Override
    public Subscription subscribe(BitSet partitions, long afterTs, LogConsumer consumer) {
        openSubscriptionCount.incrementAndGet();
        AtomicBoolean isClosed = new AtomicBoolean();
        Thread thread =
                Thread.ofPlatform().daemon().start(() -> deliverMutations(partitions, afterTs, consumer, isClosed));
        return () -> {
            isClosed.set(true);
            Uninterruptibles.joinUninterruptibly(thread);
        };
    }

    private void deliverMutations(BitSet partitions, long afterTs, LogConsumer consumer, AtomicBoolean isClosed) {
        try {
            for (long position = afterTs; awaitRecords(position, isClosed); ) {
                long throughTs = Math.min(getLatestTs(), position + MAX_BATCH_RECORD_COUNT * TS_STEP);
                if (position < truncatedTs) {
                    consumer.handleFailure(new TidemarkException(ErrorCode.SNAPSHOT_EXPIRED, "The log is truncated"));
                    return;
                }
                List<Mutation> mutations = listMutations(position, throughTs).stream()
                        .filter(mutation -> partitions.get(mutation.operation().getPartition()))
                        .toList();
                deliveredMutationCount.addAndGet(mutations.size());
                consumer.applyMutations(mutations, throughTs);
                position = throughTs;
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        } finally {
            openSubscriptionCount.decrementAndGet();
        }
    }

    private synchronized boolean awaitRecords(long position, AtomicBoolean isClosed) throws InterruptedException {
        while (!isClosed.get() && (isDeliveryPaused || getLatestTs() <= position)) {
            wait(20);
        }
        return !isClosed.get();
    }

    @Override
    public CompletableFuture<Long> appendRecord(WriteRecord record, Duration timeout) {
        return CompletableFuture.completedFuture(commitRecord(record));
    }

    @Override
    public ChangePage readChanges(long collectionId, long afterTs, int limit) {
        throw new UnsupportedOperationException();
    }
}
