package io.tidemark.node;

import io.grpc.stub.StreamObserver;
import io.tidemark.api.proto.UsageRequest;
import io.tidemark.api.proto.UsageResponse;
import io.tidemark.api.proto.UsageServiceGrpc;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.LongPredicate;

/** What each collection has cost one node since it started. Brokers sum the nodes' totals on request. Thread-safe. */
public final class UsageCounters extends UsageServiceGrpc.UsageServiceImplBase {
    /** The order is that of {@code UsageResponse.totals}. */
    public enum Counter {
        SEARCH_COUNT,
        SEARCH_NANOS,
        /** Gets, scans and pages of changes. */
        READ_COUNT,
        WRITE_COUNT,
        WRITE_BYTES,
        ERROR_COUNT,
        READER_NANOS;

        @SuppressWarnings("EnumOrdinal") // All nodes of a cluster run one release.
        public int getIndex() {
            return ordinal();
        }
    }

    public static final int COUNTER_COUNT = Counter.values().length;
    private static final int MIN_PRUNED_SIZE = 1024;

    private final Map<Long, AtomicLongArray> totalsByCollectionId = new ConcurrentHashMap<>();
    private volatile LongPredicate isCollectionDropped = _ -> false;
    private volatile int pruneAtSize = MIN_PRUNED_SIZE;

    public void setDropCheck(LongPredicate isCollectionDropped) {
        this.isCollectionDropped = isCollectionDropped;
    }

    public void addAmount(long collectionId, Counter counter, long amount) {
        AtomicLongArray totals = totalsByCollectionId.get(collectionId);
        (totals == null ? addCollection(collectionId) : totals).addAndGet(counter.getIndex(), amount);
    }

    /** Removes the dropped collections whenever the map has doubled. */
    private AtomicLongArray addCollection(long collectionId) {
        if (totalsByCollectionId.size() >= pruneAtSize) {
            totalsByCollectionId.keySet().removeIf(isCollectionDropped::test);
            pruneAtSize = Math.max(MIN_PRUNED_SIZE, 2 * totalsByCollectionId.size());
        }
        return totalsByCollectionId.computeIfAbsent(collectionId, _ -> new AtomicLongArray(COUNTER_COUNT));
    }

    public UsageResponse readTotals(UsageRequest request) {
        UsageResponse.Builder response = UsageResponse.newBuilder();
        for (long collectionId : request.getCollectionIdsList()) {
            AtomicLongArray totals = totalsByCollectionId.get(collectionId);
            for (int index = 0; index < COUNTER_COUNT; index++) {
                response.addTotals(totals == null ? 0 : totals.get(index));
            }
        }
        return response.build();
    }

    @Override
    public void getUsage(UsageRequest request, StreamObserver<UsageResponse> responses) {
        responses.onNext(readTotals(request));
        responses.onCompleted();
    }
}
