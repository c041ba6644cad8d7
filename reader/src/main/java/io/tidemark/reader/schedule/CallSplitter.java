package io.tidemark.reader.schedule;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Lists;
import io.tidemark.api.proto.ReaderResponse;
import io.tidemark.query.batch.BatchScope;
import io.tidemark.query.merge.ResultMerger;
import io.tidemark.reader.rpc.Call;
import io.tidemark.reader.rpc.ResponseSink;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Splits a vector search of millions of rows by partition, because one thread runs each batch, and a batch takes as long as
 * all of its searches together. See {@code journal/reader-scheduling.md}. Thread-safe.
 */
public final class CallSplitter {
    private static final long MIN_PART_ROW_COUNT = 1 << 20;
    private static final int MAX_PART_COUNT = 8;
    private static final int MAX_COLLECTION_COUNT = 10_000;

    private final int maxPartCount;

    /** By collection id. A collection that is too small to split has no entry. */
    private final Cache<Long, Integer> partPartitionCounts =
            CacheBuilder.newBuilder().maximumSize(MAX_COLLECTION_COUNT).build();

    public CallSplitter(int threadCount) {
        maxPartCount = Math.min(MAX_PART_COUNT, threadCount);
    }

    /** Records that a search of {@code scope} covered {@code rowCount} rows. */
    public void recordSize(BatchScope scope, long rowCount) {
        Integer recorded = partPartitionCounts.getIfPresent(scope.collectionId());
        int partitionCount = (int) Math.ceilDiv(
                MIN_PART_ROW_COUNT * scope.partitions().cardinality(), Math.max(MIN_PART_ROW_COUNT >> 10, rowCount));
        if (recorded == null ? rowCount >= 2 * MIN_PART_ROW_COUNT : recorded != partitionCount) {
            partPartitionCounts.put(scope.collectionId(), partitionCount);
        }
    }

    public List<Call> splitCalls(List<Call> calls) {
        List<Call> parts = new ArrayList<>(calls.size());
        for (Call call : calls) {
            BatchScope scope = call.getScope();
            Integer minPartSize = partPartitionCounts.getIfPresent(scope.collectionId());
            int partitionCount = scope.partitions().cardinality();
            int partSize = Math.max(
                    minPartSize == null ? partitionCount : minPartSize, Math.ceilDiv(partitionCount, maxPartCount));
            if (partSize >= partitionCount) {
                parts.add(call);
                continue;
            }
            ResponseSink sink = new MergingSink(call, Math.ceilDiv(partitionCount, partSize));
            for (List<Integer> members :
                    Lists.partition(scope.partitions().stream().boxed().toList(), partSize)) {
                BitSet partitions = new BitSet();
                members.forEach(partitions::set);
                parts.add(new Call(scope.withPartitions(partitions), call.getRequest(), call.getDeadline(), sink));
            }
        }
        return parts;
    }

    private static final class MergingSink implements ResponseSink {
        private final Call whole;
        private final int partCount;
        private final List<ReaderResponse> responses = new ArrayList<>();

        MergingSink(Call whole, int partCount) {
            this.whole = whole;
            this.partCount = partCount;
        }

        @Override
        public synchronized void addResponse(ReaderResponse response) {
            responses.add(response);
            if (responses.size() == partCount) {
                whole.complete(ResultMerger.mergeResults(responses));
            }
        }

        @Override
        public void flushResponses() {
            whole.getSink().flushResponses();
        }

        @Override
        public boolean isCongested() {
            return whole.getSink().isCongested();
        }

        @Override
        public boolean isCancelled() {
            return whole.isCancelled();
        }
    }
}
