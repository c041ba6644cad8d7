package io.tidemark.log;

import com.google.common.util.concurrent.Uninterruptibles;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.log.CompactedLogException;
import io.tidemark.api.log.LogClient;
import io.tidemark.api.log.LogClient.LogConsumer;
import io.tidemark.api.log.Mutation;
import io.tidemark.api.proto.Operation;
import io.tidemark.api.proto.WriteRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Feeds one consumer from a scanner, on its own thread. */
final class LogSubscription implements LogClient.Subscription {
    private static final Logger LOGGER = LoggerFactory.getLogger(LogSubscription.class);
    private static final int BATCH_MUTATION_COUNT = 4096;
    private static final int BATCH_BYTES = 2 << 20;

    private final LogScanner scanner;
    private final CutHistory history;
    private final LogConsumer consumer;
    private final Consumer<LogSubscription> endListener;
    private final Thread thread =
            Thread.ofPlatform().name("log-subscription").daemon().unstarted(this::runLoop);

    // Confined to the thread.
    private List<Mutation> mutations = new ArrayList<>();
    private long mutationBytes;
    private long deliveredTs;

    // Guarded by this.
    private boolean isClosed;
    private boolean isInConsumer;

    LogSubscription(
            LogScanner scanner, CutHistory history, LogConsumer consumer, Consumer<LogSubscription> endListener) {
        this.scanner = scanner;
        this.history = history;
        this.consumer = consumer;
        this.endListener = endListener;
        this.deliveredTs = scanner.getPositionTs();
    }

    void startThread() {
        thread.start();
    }

    private void runLoop() {
        try (scanner) {
            followLogUntilFailure();
        } catch (InterruptedException exception) {
            LOGGER.debug("Closed the subscription at {}", deliveredTs);
        } finally {
            endListener.accept(this);
        }
    }

    private void followLogUntilFailure() throws InterruptedException {
        try {
            followLog();
        } catch (TidemarkException failure) {
            callConsumer(() -> consumer.handleFailure(failure));
        } catch (RuntimeException | Error failure) {
            String message = "The log subscription failed after " + deliveredTs;
            LOGGER.error(message, failure);
            callConsumer(
                    () -> consumer.handleFailure(new TidemarkException(ErrorCode.INTERNAL, message + ": " + failure)));
        }
    }

    private void followLog() throws InterruptedException {
        boolean isFailing = false;
        while (!Thread.interrupted()) {
            history.awaitCut(scanner.getPositionTs());
            TidemarkException failure = scanner.scanCuts(this::addRecord);
            if (failure != null && !isFailing) {
                LOGGER.info("{}; retrying", failure.getMessage());
            }
            isFailing = failure != null;
            deliverMutations();
            if (failure instanceof CompactedLogException compaction) {
                callConsumer(() -> consumer.handleCompaction(compaction));
            }
        }
    }

    private boolean addRecord(long commitTs, WriteRecord record) throws InterruptedException {
        for (Operation operation : record.getOperationsList()) {
            mutations.add(new Mutation(commitTs, record.getCollectionId(), operation));
            mutationBytes += mutations.getLast().getSizeBytes();
        }
        if (mutations.size() >= BATCH_MUTATION_COUNT || mutationBytes >= BATCH_BYTES) {
            deliverMutations();
        }
        return true;
    }

    private void deliverMutations() throws InterruptedException {
        long throughTs = scanner.getPositionTs();
        if (throughTs > deliveredTs) {
            List<Mutation> batch = mutations;
            callConsumer(() -> applyBatch(batch, throughTs));
            mutations = new ArrayList<>();
            mutationBytes = 0;
            deliveredTs = throughTs;
        }
    }

    private void applyBatch(List<Mutation> batch, long throughTs) {
        try {
            consumer.applyMutations(batch, throughTs);
        } catch (TidemarkException failure) {
            // Wrapped so that the scanner does not take it for a transient failure of its own.
            throw new IllegalStateException(failure.getMessage(), failure);
        }
    }

    // The consumer is never interrupted, because an interrupt closes any file channel that it is using.
    private void callConsumer(Runnable call) throws InterruptedException {
        setInConsumer(true);
        try {
            call.run();
        } finally {
            setInConsumer(false);
        }
    }

    private synchronized void setInConsumer(boolean isInConsumer) throws InterruptedException {
        if (isClosed) {
            throw new InterruptedException();
        }
        this.isInConsumer = isInConsumer;
    }

    @Override
    public void close() {
        synchronized (this) {
            isClosed = true;
            if (!isInConsumer) {
                thread.interrupt();
            }
        }
        if (!Thread.currentThread().equals(thread)) {
            Uninterruptibles.joinUninterruptibly(thread);
        }
    }
}
