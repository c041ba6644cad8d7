package io.tidemark.log;

import io.tidemark.log.proto.EntryPage;
import io.tidemark.log.proto.StreamRequest;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Receives a large page only after its memory is reserved. A member answers with the size of a page that exceeds the
 * request's limit, and the next stream asks for it again. For one read of changes, which holds one page of each shard.
 */
final class BudgetedConsumerEnvironment implements ConsumerEnvironment {
    private static final long INITIAL_PAGE_BYTES = 256 << 10;

    /** The transport's buffers, the page and its parsed records. */
    private static final int PAGE_MEMORY_FACTOR = 3;

    private final ConsumerEnvironment delegate;
    private final LongConsumer memoryReserver;
    private final Map<Integer, Long> maxPageBytesByShard = new HashMap<>();

    BudgetedConsumerEnvironment(ConsumerEnvironment delegate, LongConsumer memoryReserver) {
        this.delegate = delegate;
        this.memoryReserver = memoryReserver;
    }

    @Override
    public PageStream openStream(String member, StreamRequest request) {
        long maxPageBytes = maxPageBytesByShard.getOrDefault(request.getShardId(), INITIAL_PAGE_BYTES);
        PageStream stream = delegate.openStream(
                member, request.toBuilder().setMaxPageBytes(maxPageBytes).build());
        return new PageStream() {
            @Override
            public @Nullable Event pollEvent(long timeoutMs) throws InterruptedException {
                Event event = stream.pollEvent(timeoutMs);
                if (event instanceof Event.Page(EntryPage page) && page.getRequiredBytes() > 0) {
                    // The margin saves a round trip for each later page that is slightly larger.
                    long pageBytes = page.getRequiredBytes() + INITIAL_PAGE_BYTES;
                    memoryReserver.accept(PAGE_MEMORY_FACTOR * (pageBytes - maxPageBytes));
                    maxPageBytesByShard.put(request.getShardId(), pageBytes);
                    return new Event.End();
                }
                return event;
            }

            @Override
            public boolean hasEvent() {
                return stream.hasEvent();
            }

            @Override
            public long getReceivedBytes() {
                return stream.getReceivedBytes();
            }

            @Override
            public void cancelCall() {
                stream.cancelCall();
            }
        };
    }

    @Override
    public long readNanos() {
        return delegate.readNanos();
    }

    @Override
    public void sleepMillis(long durationMs) throws InterruptedException {
        delegate.sleepMillis(durationMs);
    }

    @Override
    public int chooseMemberIndex(int memberCount) {
        return delegate.chooseMemberIndex(memberCount);
    }
}
