package io.tidemark.log;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Orders the pages of the streams that are behind, so that they share the loads of entries. Hundreds of streams that each
 * loaded the log for themselves would fall further behind. In a round, the lowest stream may load as much as all others
 * together, so it reaches the next one, and from there both read the same cached entries.
 */
final class CatchUpScheduler {
    interface LaggingStream {
        /** Changes only in {@link #sendCatchUpPage}. */
        long getPosition();

        /** Returns false once the stream is current, blocked or ended, which removes it from the scheduler. */
        boolean sendCatchUpPage(int maxLoadBytes);
    }

    private final Queue<LaggingStream> addedStreams = new ConcurrentLinkedQueue<>();

    /** Any thread may call it. */
    void addStream(LaggingStream stream) {
        addedStreams.add(stream);
    }

    /** Sends one page to each stream, so none times out. Returns false if there was none. Only one thread may call it. */
    boolean runRound() {
        List<LaggingStream> streams = new ArrayList<>();
        for (LaggingStream stream = addedStreams.poll(); stream != null; stream = addedStreams.poll()) {
            streams.add(stream);
        }
        streams.sort(Comparator.comparingLong(LaggingStream::getPosition));
        for (int index = 0; index < streams.size(); index++) {
            int shareCount = index == 0 ? 1 : streams.size() - 1;
            if (streams.get(index).sendCatchUpPage(ShardMember.MAX_PAGE_LOAD_BYTES / shareCount)) {
                addedStreams.add(streams.get(index));
            }
        }
        return !streams.isEmpty();
    }
}
