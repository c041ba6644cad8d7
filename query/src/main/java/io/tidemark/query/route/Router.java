package io.tidemark.query.route;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.proto.Lane;
import io.tidemark.query.batch.BatchScope;
import io.tidemark.query.batch.QueryBatch;
import io.tidemark.query.stream.BatchTarget;
import java.util.List;
import java.util.function.Predicate;

/** The policy of one level of the tree. Thread-safe. */
public interface Router {

    /** Returns disjoint routes that cover the scope, or an empty list if the allowed targets cannot. */
    List<Route> chooseRoutes(BatchScope scope, Predicate<BatchTarget> isAllowed);

    /** Returns the time after which an unanswered batch is first passed to {@link #chooseHedgeRoutes}. */
    long getHedgeDelayNanos(Lane lane, long timeoutNanos);

    /** Returns a time that may replace {@link #getHedgeDelayNanos} once half of a batch's routes have answered in {@code medianNanos}. */
    default long computeStragglerDelayNanos(int routeCount, long medianNanos) {
        return Long.MAX_VALUE;
    }

    /** Returns the routes of a copy of a batch that {@code slow} has not answered, or an empty list to keep waiting. */
    List<Route> chooseHedgeRoutes(
            BatchScope scope,
            int queryCount,
            BatchTarget slow,
            long waitNanos,
            long timeoutNanos,
            Predicate<BatchTarget> isAllowed);

    /** Returns true if another target may succeed after a failure with {@code code}. */
    boolean isRetriable(ErrorCode code);

    /** Called for each route of a batch's first dispatch. */
    default void recordDispatch(QueryBatch batch, BatchTarget target, int timeoutMs) {}

    void recordFailover(Lane lane);

    /** Adds to the retry budget. */
    void recordResults(Lane lane, int resultCount);

    /** @param isSearch false for a lookup, and for a batch that lost to its hedge and would have taken longer */
    default void recordLatency(BatchTarget target, Lane lane, long latencyNanos, boolean isSearch) {}
}
