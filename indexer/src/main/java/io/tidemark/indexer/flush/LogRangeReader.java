package io.tidemark.indexer.flush;

import com.google.common.util.concurrent.Futures;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.log.CompactedLogException;
import io.tidemark.api.log.LogClient;
import io.tidemark.api.log.Mutation;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.lucene.util.IOConsumer;

/** Reads a past range of one partition from the log, in slices of a bounded size. */
public final class LogRangeReader implements LogClient.LogConsumer {
    private final int partition;
    private final long endTs;
    private final long maxSliceBytes;
    private final IOConsumer<LogBuffer.Slice> sliceConsumer;
    private final CompletableFuture<Long> completion = new CompletableFuture<>();

    // Confined to the subscription's thread.
    private List<Mutation> mutations = new ArrayList<>();
    private long afterTs;
    private long sizeBytes;

    public LogRangeReader(
            int partition, long afterTs, long endTs, long maxSliceBytes, IOConsumer<LogBuffer.Slice> sliceConsumer) {
        this.partition = partition;
        this.afterTs = afterTs;
        this.endTs = endTs;
        this.maxSliceBytes = maxSliceBytes;
        this.sliceConsumer = sliceConsumer;
    }

    /** Returns after the last call of the slice consumer. */
    public void readRange(LogClient log) throws IOException {
        BitSet partitions = new BitSet();
        partitions.set(partition);
        try (var _ = log.subscribe(partitions, afterTs, this)) {
            var _ = Futures.getChecked(completion, IOException.class);
        }
    }

    @Override
    public void applyMutations(List<Mutation> batch, long throughTs) {
        if (completion.isDone()) {
            return;
        }
        for (Mutation mutation : batch) {
            if (mutation.commitTs() <= endTs) {
                mutations.add(mutation);
                sizeBytes += LogBuffer.measureBytes(mutation);
            }
        }
        if (throughTs < endTs && sizeBytes < maxSliceBytes) {
            return;
        }
        try {
            sliceConsumer.accept(
                    new LogBuffer.Slice(partition, mutations, afterTs, Math.min(throughTs, endTs), sizeBytes));
        } catch (IOException e) {
            completion.completeExceptionally(e);
        }
        mutations = new ArrayList<>();
        afterTs = throughTs;
        sizeBytes = 0;
        if (throughTs >= endTs) {
            completion.complete(endTs);
        }
    }

    @Override
    public void handleCompaction(CompactedLogException compaction) {
        if (compaction.getFirstCommitTs() > endTs) {
            // All records before the compacted range were delivered.
            applyMutations(List.of(), endTs);
        } else {
            completion.completeExceptionally(new IOException(compaction));
        }
    }

    @Override
    public void handleFailure(TidemarkException failure) {
        completion.completeExceptionally(new IOException(failure));
    }
}
