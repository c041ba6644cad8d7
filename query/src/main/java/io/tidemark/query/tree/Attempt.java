package io.tidemark.query.tree;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.proto.Failure;
import io.tidemark.query.route.Route;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Some queries of a {@link Scatter} on one route. Queries are numbered as in the scatter's batch. Confined to its events. */
final class Attempt {
    final Route route;
    final long startNanos;
    final BitSet pendingQueries;
    Runnable canceller = () -> {};
    boolean isHedged;
    long failureNanos;

    /** The route's partitions without those that a merger has reported as answered. */
    BitSet unansweredPartitions;

    /** Null if the attempt has the leading queries, as every first attempt has. */
    private final int @Nullable [] queriesBySentIndex;

    private final Map<Integer, Failure> failures = new HashMap<>();

    Attempt(Route route, BitSet queries, long startNanos) {
        this.route = route;
        unansweredPartitions = route.partitions();
        this.startNanos = startNanos;
        pendingQueries = (BitSet) queries.clone();
        queriesBySentIndex = queries.cardinality() == queries.length()
                ? null
                : queries.stream().toArray();
    }

    /** Returns the query that was at {@code sentIndex} in the batch that this attempt sent. */
    int markAnswered(int sentIndex) {
        int query = queriesBySentIndex == null ? sentIndex : queriesBySentIndex[sentIndex];
        pendingQueries.clear(query);
        return query;
    }

    boolean isSubsetOf(BitSet others) {
        BitSet partitions = route.partitions();
        for (int start = partitions.nextSetBit(0), end; start >= 0; start = partitions.nextSetBit(end)) {
            end = partitions.nextClearBit(start);
            if (others.nextClearBit(start) < end) {
                return false;
            }
        }
        return true;
    }

    void recordFailure(int query, Failure failure, long nowNanos) {
        failures.put(query, failure);
        failureNanos = nowNanos;
    }

    boolean hasFailures() {
        return !failures.isEmpty();
    }

    boolean hasFailed(int query) {
        return failures.containsKey(query);
    }

    Failure getFailure(int query) {
        return Objects.requireNonNull(failures.get(query));
    }

    ErrorCode getFailureCode(int query) {
        return ErrorCode.parseWireName(getFailure(query).getCode());
    }
}
