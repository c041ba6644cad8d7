package io.tidemark.log;

import io.tidemark.log.proto.EntryPage;
import io.tidemark.log.proto.StreamRequest;
import org.jspecify.annotations.Nullable;

/** The network, clock and randomness of a {@link LogScanner}, which a simulation replaces. */
interface ConsumerEnvironment {
    sealed interface Event {
        record Page(EntryPage page) implements Event {}

        record Failure(Throwable cause) implements Event {}

        record End() implements Event {}
    }

    /** One call of {@code StreamEntries}. */
    interface PageStream {
        /** Returns null if no event arrives within {@code timeoutMs}. */
        @Nullable
        Event pollEvent(long timeoutMs) throws InterruptedException;

        boolean hasEvent();

        /** Includes the bytes of a page that is incomplete. It stays 0 if the stream delivers only whole pages. */
        default long getReceivedBytes() {
            return 0;
        }

        void cancelCall();
    }

    PageStream openStream(String member, StreamRequest request);

    long readNanos();

    void sleepMillis(long durationMs) throws InterruptedException;

    int chooseMemberIndex(int memberCount);
}
