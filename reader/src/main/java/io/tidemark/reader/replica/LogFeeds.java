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
 * steady state is one subscription a reader, plus one for each flooded partition. Confined to the supervisor thread.
 */
final class LogFeeds {
    private static final int MAX_FEED_COUNT = 5;

    private final LogClient log;
    private final ClusterView view;
    private final ForkJoinPool bulkPool;
    private final RestartPacer pacer;
    private final Runnable progressListener;
    private final List<LogFeed> feeds = new ArrayList<>();

    LogFeeds(LogClient log, ClusterView view, ForkJoinPool bulkPool, RestartPacer pacer, Runnable progressListener) {
        this.log = log;
        this.view = view;
        this.bulkPool = bulkPool;
        this.pacer = pacer;
        this.progressListener = progressListener;
    }

    void updateFeeds(Collection<Replica> replicas) {
        closeFeeds(feeds.stream().filter(feed -> feed.getReplicas().isEmpty()).toList());
        List.copyOf(feeds).forEach(this::isolateFlood);
        List<LogFeed> currentFeeds = feeds.stream()
                .filter(feed -> feed.isCurrent() && !feed.isIsolated())
                .toList();
        if (currentFeeds.size() > 1 || currentFeeds.stream().anyMatch(LogFeed::hasLostReplicas)) {
            closeFeeds(currentFeeds);
            startFeed(
                    currentFeeds.stream()
                            .flatMap(feed -> feed.getReplicas().stream())
                            .toList(),
                    false);
        }
        if (feeds.size() < MAX_FEED_COUNT) {
            Set<Replica> subscribed = new HashSet<>();
            feeds.forEach(feed -> subscribed.addAll(feed.getReplicas()));
            startFeed(
                    replicas.stream()
                            .filter(replica -> !subscribed.contains(replica) && replica.canSubscribe())
                            .toList(),
                    false);
        }
    }

    /** Gives a flooded partition its own subscription, so that its lag does not age the others. */
    private void isolateFlood(LogFeed feed) {
        int partition = feed.findDominantPartition();
        if (partition != LogFeed.NO_PARTITION && feed.getReplicas().size() > 1 && feeds.size() < MAX_FEED_COUNT) {
            closeFeeds(List.of(feed));
            startFeed(
                    feed.getReplicas().stream()
                            .filter(replica -> replica.getPartition() != partition)
                            .toList(),
                    false);
            startFeed(
                    feed.getReplicas().stream()
                            .filter(replica -> replica.getPartition() == partition)
                            .toList(),
                    true);
        }
    }

    /** An isolated flood is throttled at the brokers instead of taking CPU from queries. */
    boolean isLagging() {
        return feeds.stream().anyMatch(feed -> feed.isLagging() && !feed.isIsolated());
    }

    List<Integer> listFloodedPartitions() {
        return feeds.stream()
                .flatMap(feed -> feed.listFloodedPartitions().stream())
                .toList();
    }

    void close() {
        closeFeeds(List.copyOf(feeds));
    }

    private void startFeed(List<Replica> replicas, boolean isIsolated) {
        if (!replicas.isEmpty()) {
            LogFeed feed = new LogFeed(replicas, isIsolated, view, bulkPool, pacer, progressListener);
            feed.start(log);
            feeds.add(feed);
        }
    }

    private void closeFeeds(List<LogFeed> closingFeeds) {
        closingFeeds.forEach(LogFeed::close);
        feeds.removeAll(closingFeeds);
    }
}
