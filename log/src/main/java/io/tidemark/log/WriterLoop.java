package io.tidemark.log;

import io.grpc.Channel;
import io.grpc.stub.StreamObserver;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.cluster.ClusterView;
import io.tidemark.api.proto.WriteRecord;
import io.tidemark.log.proto.AppendReply;
import io.tidemark.log.proto.AppendRequest;
import io.tidemark.log.proto.ShardServiceGrpc;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;

/** Runs a {@link LogWriter} on a thread with the system clock and gRPC, and bounds its memory. Thread-safe. */
final class WriterLoop implements AutoCloseable {
    static final long MAX_PENDING_BYTES = 48 << 20;

    private static final int RECORD_OVERHEAD_BYTES = 256;
    private static final int OPERATION_OVERHEAD_BYTES = 128;

    private final Function<String, Channel> channels;
    private final Queue<Runnable> events = new ConcurrentLinkedQueue<>();
    private final AtomicLong pendingBytes = new AtomicLong();
    private final LogWriter writer;
    private final Thread thread =
            Thread.ofPlatform().name("log-writer").daemon().unstarted(this::runLoop);
    // Guarded by this.
    private boolean isClosed;
    private volatile boolean isBatchWaiting;

    WriterLoop(ClusterView view, CutHistory history, Function<String, Channel> channels) {
        this.channels = channels;
        this.writer = new LogWriter(
                new SecureRandom().nextLong(), view, history, this::sendRequest, System::nanoTime, this::submitEvent);
    }

    CompletableFuture<Long> appendRecord(WriteRecord record, Duration timeout) {
        long recordBytes = record.getSerializedSize()
                + RECORD_OVERHEAD_BYTES
                + (long) record.getOperationsCount() * OPERATION_OVERHEAD_BYTES;
        CompletableFuture<Long> result = new CompletableFuture<>();
        long totalBytes = pendingBytes.addAndGet(recordBytes);
        var _ = result.whenComplete((_, _) -> pendingBytes.addAndGet(-recordBytes));
        if (totalBytes > MAX_PENDING_BYTES) {
            result.completeExceptionally(new TidemarkException(
                    ErrorCode.OVERLOADED,
                    "The broker's pending writes would exceed " + MAX_PENDING_BYTES + " bytes. Retry later"));
        } else if (!submitRecord(new PendingRecord(record, System.nanoTime() + timeout.toNanos(), result))) {
            result.completeExceptionally(new TidemarkException(ErrorCode.UNAVAILABLE, "The node is shutting down"));
        }
        return result;
    }

    private synchronized boolean submitRecord(PendingRecord record) {
        if (isClosed) {
            return false;
        }
        // Started on demand, because only brokers write.
        if (thread.getState() == Thread.State.NEW) {
            thread.start();
        }
        events.add(() -> writer.addRecord(record));
        // A waiting batch has a timer, so only a record that may fill it needs to wake the thread.
        if (!isBatchWaiting || pendingBytes.get() >= LogWriter.BATCH_BYTES) {
            LockSupport.unpark(thread);
        }
        return true;
    }

    private void submitEvent(Runnable event) {
        events.add(event);
        LockSupport.unpark(thread);
    }

    void handleCut() {
        if (pendingBytes.get() > 0) {
            LockSupport.unpark(thread);
        }
    }

    private void runLoop() {
        try {
            while (!Thread.interrupted()) {
                isBatchWaiting = false;
                runEvents();
                long delayNanos = writer.advanceState();
                isBatchWaiting = writer.hasQueuedRecords();
                if (delayNanos == LogWriter.NO_TIMER) {
                    LockSupport.park();
                } else {
                    LockSupport.parkNanos(delayNanos);
                }
            }
        } finally {
            close();
            runEvents();
            writer.abandonRecords();
        }
    }

    private void runEvents() {
        for (Runnable event = events.poll(); event != null; event = events.poll()) {
            event.run();
        }
    }

    private void sendRequest(String member, AppendRequest request, Duration timeout, Consumer<AppendReply> callback) {
        ShardServiceGrpc.newStub(channels.apply(member))
                .withDeadlineAfter(timeout)
                .appendBatch(request, new StreamObserver<>() {
                    private AppendReply reply = AppendReply.getDefaultInstance();

                    @Override
                    public void onNext(AppendReply value) {
                        reply = value;
                    }

                    @Override
                    public void onError(Throwable cause) {
                        onCompleted();
                    }

                    @Override
                    public void onCompleted() {
                        submitEvent(() -> callback.accept(reply));
                    }
                });
    }

    @Override
    public synchronized void close() {
        isClosed = true;
        thread.interrupt();
    }
}
