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
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a {@link LogWriter} on a thread with the system clock and gRPC, and bounds its memory. Thread-safe. */
final class WriterLoop implements AutoCloseable {
    static final long MAX_PENDING_BYTES = 48 << 20;

    private static final Logger LOGGER = LoggerFactory.getLogger(WriterLoop.class);
    private static final int RECORD_OVERHEAD_BYTES = 256;
    private static final int OPERATION_OVERHEAD_BYTES = 128;

    private final Function<String, Channel> channels;
    private final BlockingQueue<Runnable> events = new LinkedBlockingQueue<>();
    private final AtomicLong pendingBytes = new AtomicLong();
    private final LogWriter writer;
    private final Thread thread =
            Thread.ofPlatform().name("log-writer").daemon().unstarted(this::runLoop);
    // Guarded by this.
    private boolean isClosed;

    WriterLoop(ClusterView view, CutHistory history, Function<String, Channel> channels) {
        this.channels = channels;
        this.writer = new LogWriter(
                new SecureRandom().nextLong(), view, history, this::sendRequest, System::nanoTime, events::add);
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
        return events.add(() -> writer.addRecord(record));
    }

    void handleCut() {
        if (pendingBytes.get() > 0) {
            events.add(() -> {});
        }
    }

    private void runLoop() {
        try {
            long delayNanos = LogWriter.NO_TIMER;
            while (true) {
                Runnable event = delayNanos == LogWriter.NO_TIMER
                        ? events.take()
                        : events.poll(delayNanos, TimeUnit.NANOSECONDS);
                if (event != null) {
                    event.run();
                }
                runEvents();
                delayNanos = writer.advanceState();
            }
        } catch (InterruptedException exception) {
            LOGGER.debug("Closed the log writer");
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
                        events.add(() -> callback.accept(reply));
                    }
                });
    }

    @Override
    public synchronized void close() {
        isClosed = true;
        thread.interrupt();
    }
}
