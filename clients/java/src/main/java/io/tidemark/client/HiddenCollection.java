package io.tidemark.client;

import java.time.Duration;

/**
 * A collection that is being built, and that appears whole or not at all. A background thread renews its lease, so the
 * cluster drops it a minute after this process dies. Requests for it then fail with {@code collection_not_found}.
 *
 * <pre>{@code
 * try (HiddenCollection hidden = client.createHiddenCollection("tickets", CollectionSettings.DEFAULT, null)) {
 *     client.write(hidden.getName(), request);
 *     hidden.publishOrReplace();
 * }
 * }</pre>
 */
public final class HiddenCollection implements AutoCloseable {
    static final Duration TTL = Duration.ofMinutes(1);

    private static final Duration RENEWAL_INTERVAL = Duration.ofSeconds(5);

    private final TidemarkClient client;
    private final String collection;
    private final String hiddenName;
    private final Thread renewer;
    private volatile boolean isPublished;

    HiddenCollection(TidemarkClient client, String collection, String hiddenName) {
        this.client = client;
        this.collection = collection;
        this.hiddenName = hiddenName;
        renewer = new Thread(() -> renewLease(client, hiddenName), "tidemark-lease-" + hiddenName);
        renewer.setDaemon(true);
        renewer.start();
    }

    /** Returns the name for writes and reads until the collection is published. */
    public String getName() {
        return hiddenName;
    }

    /** Returns {@code published_ts}. Fails with {@code collection_exists} if another collection has the name. */
    public long publish() {
        return publishIf(ReplaceCondition.ABSENT);
    }

    /** Returns {@code published_ts}, at which a collection that had the name is dropped. */
    public long publishOrReplace() {
        return publishIf(ReplaceCondition.NONE);
    }

    /** Returns {@code published_ts}. Fails with {@code collection_exists} unless {@code condition} holds at that timestamp. */
    public long publishIf(ReplaceCondition condition) {
        long publishedTs = client.publishHiddenCollection(collection, hiddenName, condition);
        isPublished = true;
        renewer.interrupt();
        return publishedTs;
    }

    private static void renewLease(TidemarkClient client, String hiddenName) {
        while (true) {
            try {
                Thread.sleep(RENEWAL_INTERVAL.toMillis());
                client.renewHiddenCollection(hiddenName);
            } catch (InterruptedException e) {
                return;
            } catch (TidemarkClientException e) {
                // The next renewal may succeed. If the lease ends first, the builder's next request fails.
            }
        }
    }

    /** Drops the collection unless it was published. */
    @Override
    public void close() {
        renewer.interrupt();
        try {
            if (!isPublished) {
                client.deleteCollection(hiddenName);
            }
        } catch (TidemarkClientException e) {
            // The collection ends with its lease.
        }
    }
}
