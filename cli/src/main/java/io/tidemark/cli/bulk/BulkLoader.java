package io.tidemark.cli.bulk;

import com.google.common.base.Suppliers;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.tidemark.api.cluster.ClusterId;
import io.tidemark.api.proto.Collection;
import io.tidemark.api.proto.LoadStatus;
import io.tidemark.cli.backup.BackupLocation;
import io.tidemark.cli.backup.WorkDirectory;
import io.tidemark.client.ClientOptions;
import io.tidemark.client.TidemarkClient;
import io.tidemark.storage.ObjectStore;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CountDownLatch;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * One process's threads, temporary files and connection to the object store, for any number of loads. Thread-safe. Until it
 * is closed, a SIGINT or SIGTERM interrupts the thread that created it, and waits for its cleanup.
 */
public final class BulkLoader implements Closeable {
    /** About a minute of retries, so that a load outlasts a restart of brokers or controllers. */
    public static final ClientOptions CLIENT_OPTIONS = ClientOptions.DEFAULT.withMaxAttemptCount(48);

    private static final Supplier<String> S3_ENDPOINT = Suppliers.memoize(ObjectStore::describeS3Endpoint);
    private static final int MIN_TRANSFER_COUNT = 16;
    private static final Duration CLEANUP_TIMEOUT = Duration.ofSeconds(30);

    final LoadClient client;
    final TaskPool pool;
    final TaskPool transfers;
    final WorkDirectory directory;
    final Consumer<String> messages;

    private final @Nullable String storeLocation;
    private final LiveStoreCheck liveStoreCheck = new LiveStoreCheck(LiveStoreCheck.TIMEOUT);
    private final CountDownLatch closed = new CountDownLatch(1);
    private final Thread shutdownHook;

    private volatile boolean requiresClusterEndpoint;
    private volatile boolean isBackupCopyOptional;
    private volatile BackupCopyOptions backupCopyOptions = new BackupCopyOptions();

    @GuardedBy("this")
    private @Nullable ObjectStore store;

    /**
     * @param storeLocation null for the location that the cluster's indexers use
     * @param messages receives the progress
     */
    public BulkLoader(
            TidemarkClient client,
            @Nullable String storeLocation,
            Path temporaryDirectory,
            int threadCount,
            Consumer<String> messages)
            throws IOException {
        this.client = new LoadClient(client);
        this.storeLocation = storeLocation;
        this.messages = messages;
        directory = new WorkDirectory(temporaryDirectory);
        pool = new TaskPool("load", threadCount);
        transfers = new TaskPool("load-transfer", Math.max(MIN_TRANSFER_COUNT, threadCount));
        Thread owner = Thread.currentThread();
        shutdownHook = new Thread(() -> {
            owner.interrupt();
            var _ = Uninterruptibles.awaitUninterruptibly(closed, CLEANUP_TIMEOUT);
        });
        Runtime.getRuntime().addShutdownHook(shutdownHook);
    }

    /** Works on the load until any worker has published it. The result lacks the counts if this worker missed the last phase. */
    public LoadStatus runLoad(LoadRequest request, LoadInput input) throws IOException, InterruptedException {
        try (LoadWorker worker = new LoadWorker(this, request, input, client.startLoad(request, input))) {
            return worker.runTasks();
        }
    }

    /** Returns false until the store has proved to be the one that the indexers write. Nothing may be written before. */
    boolean confirmStore(LoadStatus status) throws IOException {
        ObjectStore opened = getStore(status.getObjectStoreLocation());
        // A mirror that is kept up to date gets the checkpoints too.
        if (requiresClusterEndpoint
                && !status.getObjectStoreEndpoint().isEmpty()
                && !status.getObjectStoreEndpoint().equals(S3_ENDPOINT.get())) {
            throw new IOException("AWS_* name the S3 endpoint " + S3_ENDPOINT.get() + ", but the cluster's store is at "
                    + status.getObjectStoreEndpoint());
        }
        return liveStoreCheck.confirmStore(opened, status.getCollection());
    }

    /** For a command whose {@code AWS_*} may name another server on purpose. */
    public void requireClusterEndpoint() {
        requiresClusterEndpoint = true;
    }

    public void setBackupCopyOptions(BackupCopyOptions options) {
        backupCopyOptions = options;
    }

    /** For a command whose rows have another copy: a segment's failed copy to {@code backup_location} then only causes a warning. */
    public void makeBackupCopyOptional() {
        isBackupCopyOptional = true;
    }

    boolean isBackupCopyOptional() {
        return isBackupCopyOptional;
    }

    /** Must follow {@link #confirmStore}. Returns null if the load gets no copy, and throws if it needs one that cannot be written. */
    @Nullable
    LoadCopier openCopier(Collection collection, Path workerDirectory) throws IOException {
        String location = Objects.requireNonNullElse(backupCopyOptions.location, liveStoreCheck.getBackupLocation());
        if (backupCopyOptions.isDisabled || location.isEmpty()) {
            return null;
        }
        JsonNode status = client.client().getStatusJson();
        LoadCopier copier = LoadCopier.openCopier(
                location,
                backupCopyOptions.location != null
                        || status.path("last_backup_ts").asLong() != 0,
                new ClusterId(status.path("cluster_id").asString()),
                collection,
                workerDirectory);
        if (copier == null) {
            messages.accept("warning: backup_location " + location
                    + " has no backup of this cluster yet; take one after the load");
        }
        return copier;
    }

    /** A directory with the store's path on another machine would accept the segments, which no reader could find. */
    synchronized ObjectStore getStore(String clusterLocation) throws IOException {
        if (store == null) {
            String location = Objects.requireNonNullElse(storeLocation, clusterLocation);
            if (clusterLocation.isEmpty()) {
                throw new IOException("The cluster has no object store yet; start an indexer");
            }
            ClusterId clusterId = new ClusterId(
                    client.client().getStatusJson().path("cluster_id").asString());
            ObjectStore opened = ObjectStore.isMissingDirectory(location) ? null : ObjectStore.open(location);
            if (opened == null || !BackupLocation.isStoreOf(opened, clusterId)) {
                try (opened) {
                    throw new IOException(
                            "On this machine, " + location + " is not the object store of cluster " + clusterId
                                    + "; run the command where that store is mounted, or with the indexers' AWS_* variables");
                }
            }
            store = opened;
        }
        return store;
    }

    @Override
    public synchronized void close() throws IOException {
        try (directory;
                pool;
                transfers;
                ObjectStore _ = store) {
            Runtime.getRuntime().removeShutdownHook(shutdownHook);
        } catch (IllegalStateException _) {
            // The hook is running.
        } finally {
            closed.countDown();
        }
    }
}
