package io.tidemark.index.partition;

import io.tidemark.api.log.Mutation;
import io.tidemark.api.proto.PartitionManifest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/**
 * One partition on one reader. It starts empty at timestamp 0. Install the current manifest, subscribe to the log after
 * {@link #getAppliedTs()}, and install later manifests from another thread as their files arrive. Thread-safe.
 */
@SuppressWarnings("DoNotCallSuggester")
public final class PartitionIndex implements AutoCloseable {
    /**
     * @param segmentDirectory where the caller downloads segment files; never modified here, and may be shared
     * @param runDirectory private to this partition; emptied now and on close, and created on first use
     */
    public PartitionIndex(Path segmentDirectory, Path runDirectory, PartitionOptions options) throws IOException {}

    /**
     * Applies whole write requests of this partition in commit order, skipping those at or below {@link
     * #getAppliedTs()}, then advances it to {@code throughTs}. An empty list is cheap. If sealing falls behind, the
     * calling thread seals, which is the backpressure. After an exception, the call can be repeated.
     */
    public void applyMutations(List<Mutation> mutations, long throughTs) throws IOException {
        throw new UnsupportedOperationException();
    }

    /**
     * Replaces the segments and drops the delta through the manifest's {@code flushed_ts}, while mutations and queries
     * continue. The manifest may be ahead of {@link #getAppliedTs()}, which then advances to it. One with a lower
     * {@code flushed_ts} than the installed one is ignored. Download {@code SegmentFiles.listRequiredFiles} first.
     * Afterwards, the files of segments that it does not list may be deleted, even while snapshots are open.
     *
     * @throws io.tidemark.index.segment.CorruptSegmentException if a new file is damaged; nothing was installed
     */
    public void installManifest(PartitionManifest manifest) throws IOException {
        throw new UnsupportedOperationException();
    }

    /**
     * Returns the partition at {@code snapshotTs}, without blocking. The caller closes it, on any thread.
     *
     * @throws io.tidemark.api.TidemarkException {@code snapshot_expired} below the GC horizon; {@code unavailable}
     *     above {@link #getAppliedTs()} or after {@link #close()}
     */
    public PartitionSnapshot acquireSnapshot(long snapshotTs) {
        throw new UnsupportedOperationException();
    }

    public long getAppliedTs() {
        throw new UnsupportedOperationException();
    }

    /** Returns the installed manifest's {@code flushed_ts}. */
    public long getFlushedTs() {
        throw new UnsupportedOperationException();
    }

    /** Returns the number of applied operations above {@link #getFlushedTs()}. */
    public long countDeltaOperations() {
        throw new UnsupportedOperationException();
    }

    /** Open snapshots stay valid until they are closed. */
    @Override
    public void close() {}
}
