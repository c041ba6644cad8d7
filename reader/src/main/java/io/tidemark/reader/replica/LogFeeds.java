package io.tidemark.reader.replica;

import io.tidemark.api.cluster.ClusterView;
import io.tidemark.api.log.LogClient;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ForkJoinPool;

/**
 * Groups replicas into subscriptions. New replicas catch up on their own, and feeds that are current are joined, so the
 * steady state is one subscription a reader. Confined to the supervisor thread.
 */
final class LogFeeds {
    private static final int MAX_FEED_COUNT = 5;

    private final LogClient log;
    private final ClusterView view;
    private final ForkJoinPool replayPool;
    private final BulkCreditQueue creditQueue;
    private final Runnable progressListener;
    private final List<LogFeed> feeds = new ArrayList<>();

    LogFeeds(
            LogClient log,
            ClusterView view,
            ForkJoinPool replayPool,
            BulkCreditQueue creditQueue,
            Runnable progressListener) {
        this.log = log;
        this.view = view;
        this.replayPool = replayPool;
        this.creditQueue = creditQueue;
        this.progressListener = progressListener;
    }

    void updateFeeds(Collection<Replica> replicas) {
        closeFeeds(feeds.stream().filter(feed -> feed.getReplicas().isEmpty()).toList());
        List<LogFeed> currentFeeds = feeds.stream().filter(LogFeed::isCurrent).toList();
        if (currentFeeds.size() > 1 || currentFeeds.stream().anyMatch(LogFeed::hasLostReplicas)) {
            closeFeeds(currentFeeds);
            startFeed(currentFeeds.stream()
                    .flatMap(feed -> feed.getReplicas().stream())
                    .toList());
        }
        if (feeds.size() < MAX_FEED_COUNT) {
            Set<Replica> subscribed = new HashSet<>();
            feeds.forEach(feed -> subscribed.addAll(feed.getReplicas()));
            startFeed(replicas.stream()
                    .filter(replica -> !subscribed.contains(replica) && replica.canSubscribe())
                    .toList());
        }
    }

    void close() {
        closeFeeds(List.copyOf(feeds));
    }

    private void startFeed(List<Replica> replicas) {
        if (!replicas.isEmpty()) {
            LogFeed feed = new LogFeed(replicas, view, replayPool, creditQueue, progressListener);
            feed.start(log);
            feeds.add(feed);
        }
    }

    private void closeFeeds(List<LogFeed> closingFeeds) {
        closingFeeds.forEach(LogFeed::close);
        feeds.removeAll(closingFeeds);
    }
}
