package io.tidemark.indexer.flush;

import com.google.common.collect.Streams;
import io.tidemark.api.cluster.ClusterView;
import io.tidemark.api.proto.Collection;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * Makes a pause of indexing yield to a publication after one flush interval. Until its partitions have flushed that
 * timestamp, no new checkpoint can restore the collection, and the older checkpoints expire. Not thread-safe.
 */
public final class PublicationFlush {
    private static final long SCAN_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final ClusterView view;
    private final long flushIntervalMicros;
    private long nextScanNanos = System.nanoTime();
    private long publishedTs;

    public PublicationFlush(ClusterView view, Duration flushInterval) {
        this.view = view;
        this.flushIntervalMicros = TimeUnit.MICROSECONDS.convert(flushInterval);
    }

    public boolean needsFlush(int partition) {
        if (System.nanoTime() - nextScanNanos >= 0) {
            long maxTs = view.getLatestCut().getTs() - flushIntervalMicros;
            publishedTs = Streams.stream(view.listCollections(""))
                    .mapToLong(Collection::getPublishedTs)
                    .filter(ts -> ts <= maxTs)
                    .max()
                    .orElse(0);
            nextScanNanos = System.nanoTime() + SCAN_INTERVAL_NANOS;
        }
        return view.getManifest(partition).getFlushedTs() < publishedTs;
    }
}
