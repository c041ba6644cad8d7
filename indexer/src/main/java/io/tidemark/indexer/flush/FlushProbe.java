package io.tidemark.indexer.flush;

import io.tidemark.api.cluster.ClusterView;
import io.tidemark.api.log.LogClient;
import io.tidemark.platform.DiskLimits;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.PartialDeletionException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;

/** Exercises what a flush needs, so that an indexer without partitions can show that it has recovered. */
public record FlushProbe(Path dataDirectory, ClusterView view, LogClient log, ObjectStore store) {
    /** All indexers use one key, so interrupted probes leave at most one object. */
    private static final String KEY = "indexer-probe";

    private static final int SIZE_BYTES = 1;

    /** Fails, or blocks, while the data disk, the object store or the log does. */
    public void checkDependencies() throws IOException {
        Path file = dataDirectory.resolve(KEY);
        DiskLimits.getDisk(dataDirectory).checkUnreservedSpace(SIZE_BYTES);
        try {
            Files.write(file, new byte[SIZE_BYTES], StandardOpenOption.CREATE, StandardOpenOption.SYNC);
            store.putObjects(Map.of(KEY, file));
            store.deleteObjects(List.of(KEY));
        } catch (PartialDeletionException _) {
            // A flush needs no permission to delete.
        } finally {
            Files.deleteIfExists(file);
        }
        long writeTs = view.getLastWrite().getTs();
        if (writeTs > view.getLogTruncatedTs()) {
            new LogRangeReader(0, writeTs - 1, writeTs, Long.MAX_VALUE, _ -> {}).readRange(log);
        }
    }
}
