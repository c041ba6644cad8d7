package io.tidemark.log;

import io.grpc.Channel;
import io.grpc.stub.ClientCallStreamObserver;
import io.grpc.stub.ClientResponseObserver;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.proto.LogShard;
import io.tidemark.api.proto.ShardRange;
import io.tidemark.log.proto.Entry;
import io.tidemark.log.proto.EntryPage;
import io.tidemark.log.proto.ShardServiceGrpc;
import io.tidemark.log.proto.StreamRequest;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads one shard's entries in order from a member that pushes them, usually before their cut arrives. It prefers the
 * leader, which applies entries first. Confined to one thread.
 */
final class ShardReader implements AutoCloseable {
    private static final long SILENCE_TIMEOUT_MS = 300;
    private static final int MAX_TIMEOUT_DOUBLING_COUNT = 3;
    private static final long FAILED_MEMBER_PENALTY_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final int PREFETCH_PAGE_COUNT = 8;
    private static final int MAX_SKIPPED_ENTRY_COUNT = 32;

    private final LogShard shard;
    private final RecordFilter filter;
    private final Function<String, Channel> channels;
    private final Queue<Entry> entries = new ArrayDeque<>();
    private final Map<String, Long> failureNanos = new HashMap<>();
    private int memberIndex;
    private String leader = "";
    private int failureCount;
    // Every selected entry through this index was taken, is not needed or is in `entries`.
    private long throughIndex = -1;
    private @Nullable PageStream stream;

    ShardReader(LogShard shard, RecordFilter filter, Function<String, Channel> channels) {
        this.shard = shard;
        this.filter = filter;
        this.channels = channels;
        this.memberIndex = ThreadLocalRandom.current().nextInt(shard.getMembersCount());
    }

    /**
     * Returns the next selected entry of {@code range}, or null after its last one. Ranges must ascend.
     *
     * @throws TidemarkException if the member failed or was silent; the next call continues on another member
     */
    @Nullable
    Entry takeEntry(ShardRange range) throws InterruptedException {
        if (range.getAfterIndex() - throughIndex > MAX_SKIPPED_ENTRY_COUNT) {
            // Opening a new stream is cheaper than draining one empty page for each skipped entry.
            close();
        }
        throughIndex = Math.max(throughIndex, range.getAfterIndex());
        boolean mayRedirect = true;
        while (true) {
            Entry entry = entries.peek();
            if (entry != null && entry.getIndex() <= range.getLastIndex()) {
                entries.remove();
                if (entry.getIndex() > range.getAfterIndex()) {
                    return entry;
                }
            } else if (throughIndex >= range.getLastIndex()) {
                return null;
            } else {
                if (mayRedirect && redirectToLeader()) {
                    mayRedirect = false;
                }
                receivePage();
            }
        }
    }

    private boolean redirectToLeader() {
        int leaderIndex = shard.getMembersList().indexOf(leader);
        if (leaderIndex < 0 || leaderIndex == memberIndex || (stream != null && !stream.events.isEmpty())) {
            return false;
        }
        Long failedNanos = failureNanos.get(leader);
        if (failedNanos != null && System.nanoTime() - failedNanos < FAILED_MEMBER_PENALTY_NANOS) {
            return false;
        }
        close();
        memberIndex = leaderIndex;
        return true;
    }

    private void receivePage() throws InterruptedException {
        String member = shard.getMembers(memberIndex);
        if (stream == null) {
            stream = new PageStream();
            ShardServiceGrpc.newStub(channels.apply(member))
                    .streamEntries(
                            filter.toRequest()
                                    .setShardId(shard.getId())
                                    .setAfterIndex(throughIndex)
                                    .build(),
                            stream);
        }
        // The timeout doubles after each round over all members, so that a page that is merely slow arrives.
        long timeoutMs =
                SILENCE_TIMEOUT_MS << Math.min(failureCount / shard.getMembersCount(), MAX_TIMEOUT_DOUBLING_COUNT);
        switch (stream.events.poll(timeoutMs, TimeUnit.MILLISECONDS)) {
            case Event.Page(EntryPage page) -> {
                stream.acknowledgePage();
                leader = page.getLeader();
                entries.addAll(page.getEntriesList());
                if (page.getThroughIndex() > throughIndex) {
                    throughIndex = page.getThroughIndex();
                    failureCount = 0;
                }
            }
            case Event.End() -> close();
            case Event.Failure(Throwable cause) -> throw abandonMember(member, String.valueOf(cause.getMessage()));
            case null -> throw abandonMember(member, "no entry within " + timeoutMs + " ms");
        }
    }

    private TidemarkException abandonMember(String member, String reason) {
        close();
        failureCount++;
        failureNanos.put(member, System.nanoTime());
        leader = "";
        memberIndex = (memberIndex + 1) % shard.getMembersCount();
        return new TidemarkException(
                ErrorCode.UNAVAILABLE,
                "Cannot read log shard " + shard.getId() + " above index " + throughIndex + " from " + member + ": "
                        + reason);
    }

    /** Cancels the current stream. A later read opens another. */
    @Override
    public void close() {
        if (stream != null) {
            stream.cancelCall();
            stream = null;
        }
    }

    private sealed interface Event {
        record Page(EntryPage page) implements Event {}

        record Failure(Throwable cause) implements Event {}

        record End() implements Event {}
    }

    /** One call, with a bounded number of unread pages. */
    private static final class PageStream implements ClientResponseObserver<StreamRequest, EntryPage> {
        private final BlockingQueue<Event> events = new LinkedBlockingQueue<>();
        private @Nullable ClientCallStreamObserver<StreamRequest> call;
        private int consumedPageCount;

        @Override
        public void beforeStart(ClientCallStreamObserver<StreamRequest> call) {
            this.call = call;
            call.disableAutoRequestWithInitial(PREFETCH_PAGE_COUNT);
        }

        // Each request wakes the event loop, so they are sent for several pages at a time.
        void acknowledgePage() {
            if (++consumedPageCount == PREFETCH_PAGE_COUNT / 2 && call != null) {
                call.request(consumedPageCount);
                consumedPageCount = 0;
            }
        }

        void cancelCall() {
            if (call != null) {
                call.cancel("The consumer closed the stream", null);
            }
        }

        @Override
        public void onNext(EntryPage page) {
            events.add(new Event.Page(page));
        }

        @Override
        public void onError(Throwable cause) {
            events.add(new Event.Failure(cause));
        }

        @Override
        public void onCompleted() {
            events.add(new Event.End());
        }
    }
}
