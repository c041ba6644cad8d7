package io.tidemark.log;

import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.tidemark.log.proto.EntryPage;
import io.tidemark.log.proto.StreamRequest;
import java.io.IOException;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Pushes one member's entries to its subscribers, in at most two pages for each cut. One thread serves all streams that
 * are current; streams that are behind may read the disk, so they share a second thread, which also bounds the CPU time that
 * they take from appends. The page of a change feed has a thread of its own. Thread-safe.
 */
final class EntryPublisher implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(EntryPublisher.class);

    private final ShardMember member;
    private final FeedPageBudget feedPageBudget;
    private final Set<EntryStream> streams = ConcurrentHashMap.newKeySet();
    private final CatchUpScheduler catchUpScheduler = new CatchUpScheduler();
    private final Thread thread;
    private final Thread catchUpThread;

    private EntryPublisher(ShardMember member, FeedPageBudget feedPageBudget) {
        this.feedPageBudget = feedPageBudget;
        this.member = member;
        this.thread = Thread.ofPlatform()
                .name("log-publisher-" + member.getShardId())
                .daemon()
                .unstarted(this::runLoop);
        this.catchUpThread = Thread.ofPlatform()
                .name("log-catch-up-" + member.getShardId())
                .daemon()
                .unstarted(this::runCatchUpLoop);
    }

    static EntryPublisher start(ShardMember member, FeedPageBudget feedPageBudget) {
        EntryPublisher publisher = new EntryPublisher(member, feedPageBudget);
        member.setApplyListener(publisher::publishDuePages);
        publisher.thread.start();
        publisher.catchUpThread.start();
        return publisher;
    }

    void addStream(StreamRequest request, ServerCallStreamObserver<EntryPage> call) {
        EntryStream stream = new EntryStream(request, call);
        // Keepalive guarantees the cancellation for a dead client.
        call.setOnCancelHandler(() -> {
            removeStream(stream);
            stream.reservation.close();
        });
        // Runs once the last page has been written to the socket.
        call.setOnCloseHandler(stream.reservation::close);
        call.setOnReadyHandler(() -> {
            if (stream.isBlocked) {
                LockSupport.unpark(thread);
            }
        });
        streams.add(stream);
        member.setSubscriberCount(streams.size());
        LockSupport.unpark(thread);
    }

    /** Called whenever the member's due index may have risen. Does not block. */
    void publishDuePages() {
        if (streams.isEmpty()) {
            return;
        }
        long dueIndex = member.getDueIndex();
        for (EntryStream stream : streams) {
            if (stream.position < dueIndex) {
                LockSupport.unpark(thread);
                return;
            }
        }
    }

    private void runLoop() {
        while (!Thread.interrupted()) {
            long dueIndex = member.getDueIndex();
            streams.forEach(stream -> stream.publishIfBelow(dueIndex));
            LockSupport.park();
        }
    }

    private void runCatchUpLoop() {
        while (!Thread.interrupted()) {
            if (!catchUpScheduler.runRound()) {
                LockSupport.park();
            }
        }
    }

    private void removeStream(EntryStream stream) {
        streams.remove(stream);
        member.setSubscriberCount(streams.size());
    }

    @Override
    public void close() {
        thread.interrupt();
        catchUpThread.interrupt();
    }

    /** The call is used by another thread while {@code isCatchingUp}, and otherwise by the publisher's thread. */
    private final class EntryStream implements CatchUpScheduler.LaggingStream {
        private final StreamRequest request;
        private final RecordFilter filter;
        private final ServerCallStreamObserver<EntryPage> call;
        private final FeedPageBudget.Reservation reservation = feedPageBudget.new Reservation();
        private volatile long position;
        private volatile boolean isCatchingUp;
        /** True while the stream waits for the subscriber to read. */
        private volatile boolean isBlocked;

        private boolean isBehind = true;
        private boolean isEnded;

        EntryStream(StreamRequest request, ServerCallStreamObserver<EntryPage> call) {
            this.request = request;
            this.filter = RecordFilter.fromRequest(request);
            this.call = call;
            this.position = request.getAfterIndex();
        }

        void publishIfBelow(long dueIndex) {
            if (isCatchingUp) {
                return;
            }
            if (!isBehind && position < dueIndex) {
                isBehind = true;
                // The page of a change feed must not delay those of readers.
                if (!request.getIsSinglePage() && isWritable()) {
                    sendPage(ShardMember.MAX_PAGE_LOAD_BYTES);
                }
            }
            // A new stream gets a page even without progress, so that the subscriber learns the preferred member.
            if (isBehind && isWritable()) {
                isCatchingUp = true;
                if (request.getIsSinglePage()) {
                    Thread.ofVirtual().name("log-feed-page").start(this::sendFeedPage);
                } else {
                    catchUpScheduler.addStream(this);
                    LockSupport.unpark(catchUpThread);
                }
            }
        }

        private void sendFeedPage() {
            sendPage(ShardMember.MAX_PAGE_LOAD_BYTES);
            endCatchUp();
        }

        @Override
        public long getPosition() {
            return position;
        }

        @Override
        public boolean sendCatchUpPage(int maxLoadBytes) {
            if (isWritable()) {
                sendPage(maxLoadBytes);
                if (isBehind) {
                    return true;
                }
            }
            endCatchUp();
            return false;
        }

        private void endCatchUp() {
            isCatchingUp = false;
            LockSupport.unpark(thread);
        }

        private boolean isWritable() {
            if (isEnded || call.isCancelled()) {
                return false;
            }
            // Set before the check, so that the ready handler cannot miss it.
            isBlocked = true;
            isBlocked = !call.isReady();
            return !isBlocked;
        }

        private void sendPage(int maxLoadBytes) {
            try {
                long appliedIndex = member.getAppliedIndex();
                EntryPage page = member.readPage(
                        position,
                        filter,
                        /* isPrefetch= */ position > request.getAfterIndex(),
                        maxLoadBytes,
                        sizeBytes -> !request.getIsSinglePage() || reservation.tryAddEntry(sizeBytes));
                boolean isOversized =
                        request.getMaxPageBytes() > 0 && page.getSerializedSize() > request.getMaxPageBytes();
                call.onNext(
                        isOversized
                                ? EntryPage.newBuilder()
                                        .setRequiredBytes(page.getSerializedSize())
                                        .build()
                                : page);
                if (isOversized
                        || page.getRequiredBytes() > 0
                        || (request.getIsSinglePage() && page.getThroughIndex() > position)) {
                    endStream();
                    call.onCompleted();
                }
                position = page.getThroughIndex();
                isBehind = position < appliedIndex;
            } catch (IOException | RuntimeException exception) {
                Status status = Status.fromThrowable(exception);
                if (status.getCode() != Status.Code.RESOURCE_EXHAUSTED) {
                    LOGGER.warn(
                            "Cannot stream entries of log shard {}: {}", request.getShardId(), exception.toString());
                }
                endStream();
                call.onError(status.asException());
            }
        }

        private void endStream() {
            isEnded = true;
            removeStream(this);
        }
    }
}
