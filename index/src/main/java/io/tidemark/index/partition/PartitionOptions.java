package io.tidemark.index.partition;

import io.tidemark.index.segment.Retention;
import io.tidemark.index.spi.IndexComponent;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.LongFunction;
import java.util.function.Supplier;

/**
 * What all partitions of one reader share.
 *
 * @param components the lane's components; fetching documents needs {@code StoredTextComponent}
 * @param retention returns the current GC horizon and dropped collections without blocking; every snapshot calls it
 * @param sealExecutor runs seals and small merges, which take milliseconds; may be a direct executor
 * @param mergeExecutor runs large merges of runs, which can take minutes; may be a direct executor
 * @param unmapExecutor unmaps replaced files, which frees their pages and disk blocks; may be a direct executor
 * @param backlogExecutors by collection id, applies large write requests, which can take minutes; may be direct
 * @param headOperationLimit a head is sealed once it holds this many upserts and deletes
 */
public record PartitionOptions(
        List<IndexComponent<?>> components,
        Supplier<Retention> retention,
        Executor sealExecutor,
        Executor mergeExecutor,
        Executor unmapExecutor,
        LongFunction<Executor> backlogExecutors,
        int headOperationLimit) {
    public static final int DEFAULT_HEAD_OPERATION_LIMIT = 1024;

    public PartitionOptions {
        components = List.copyOf(components);
        if (headOperationLimit < 1) {
            throw new IllegalArgumentException("headOperationLimit must be positive, but is " + headOperationLimit);
        }
    }

    /** Unmaps a file on the thread that closes its last snapshot, and applies large requests on the calling thread. */
    public PartitionOptions(
            List<IndexComponent<?>> components,
            Supplier<Retention> retention,
            Executor sealExecutor,
            Executor mergeExecutor,
            int headOperationLimit) {
        this(components, retention, sealExecutor, mergeExecutor, Runnable::run, _ -> Runnable::run, headOperationLimit);
    }
}
