package io.tidemark.query.tree;

import com.google.common.util.concurrent.MoreExecutors;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.proto.BatchResponse;
import io.tidemark.api.proto.ReaderRequest;
import io.tidemark.api.proto.ReaderResponse;
import io.tidemark.query.Deadline;
import io.tidemark.query.Scheduler;
import io.tidemark.query.batch.BatchScope;
import io.tidemark.query.batch.QueryBatch;
import io.tidemark.query.merge.ResultMerger;
import io.tidemark.query.route.OutageDiagnosis;
import io.tidemark.query.route.Route;
import io.tidemark.query.route.Router;
import io.tidemark.query.stream.BatchTarget;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One batch at one level of the tree: it sends the batch along a {@link Router}'s routes, and repeats or hedges it until each
 * query has results that cover its partitions exactly once. Its events run one at a time, on the threads that report them.
 *
 * <p>A query is open until one of these ends it:
 *
 * <ul>
 *   <li>Its results cover its partitions.
 *   <li>A target reports a failure that no other can mask, or all of a partition's targets have refused it.
 *   <li>Its deadline passes, or it is cancelled.
 * </ul>
 */
final class Scatter {
    private static final String FAILURE_PREFIX = "Cannot read ";
    private static final long MIN_BACKOFF_NANOS = Duration.ofMillis(5).toNanos();
    private static final int MAX_BACKOFF_DOUBLINGS = 6;
    private static final long REVIEW_INTERVAL_NANOS = Duration.ofMillis(10).toNanos();

    /** The queries' owner. No method may block. */
    interface Listener {
        Deadline getDeadline(int queryIndex);

        /** The scatter releases it if the query fails or is cancelled, and the listener does otherwise. */
        ResultReservation getReservation(int queryIndex);

        /** Called once for each query, with results that cover its partitions or with one failure. */
        void completeQuery(int queryIndex, List<ReaderResponse> parts);

        /** Called after an event has completed queries. */
        default void flushResults() {}

        /** Called once, after half of the timeout, with the partitions that any open query lacks. */
        default void reportMissingPartitions(BitSet partitions) {}
    }

    private final QueryBatch batch;
    private final Listener listener;
    private final Router router;
    private final OutageDiagnosis diagnosis;
    private final Scheduler scheduler;
    private final Executor events = MoreExecutors.newSequentialExecutor(MoreExecutors.directExecutor());
    private final long startNanos;
    private final Deadline latestDeadline;

    // Confined to the events.
    private final List<Attempt> attempts = new ArrayList<>();
    private final BitSet openQueries = new BitSet();
    private final List<BitSet> missingPartitions = new ArrayList<>();
    private final List<List<ReaderResponse>> parts = new ArrayList<>();
    private final BitSet oversizedQueries = new BitSet(0);
    private @Nullable BitSet queriesWithPermit;
    private int firstRouteCount;
    private int answeredAttemptCount;
    private long stragglerDelayNanos = Long.MAX_VALUE;
    private boolean hasRepeats;
    private boolean hasUnflushedResults;
    private boolean hasReportedMissingPartitions;

    private volatile long nextReviewNanos;
    private volatile boolean isFinished;

    Scatter(QueryBatch batch, Listener listener, Router router, OutageDiagnosis diagnosis, Scheduler scheduler) {
        this.batch = batch;
        this.listener = listener;
        this.router = router;
        this.diagnosis = diagnosis;
        this.scheduler = scheduler;
        startNanos = scheduler.readNanos();
        openQueries.set(0, batch.queryCount());
        Deadline latest = listener.getDeadline(0);
        long reviewDelayNanos = router.getHedgeDelayNanos(batch.scope().lane(), latest.getTimeoutNanos());
        for (int query = 0; query < batch.queryCount(); query++) {
            missingPartitions.add((BitSet) batch.scope().partitions().clone());
            parts.add(new ArrayList<>());
            Deadline deadline = listener.getDeadline(query);
            latest = deadline.getExpiryNanos() - latest.getExpiryNanos() > 0 ? deadline : latest;
            reviewDelayNanos = Math.min(reviewDelayNanos, deadline.getExpiryNanos() - startNanos);
        }
        latestDeadline = latest;
        nextReviewNanos = startNanos + reviewDelayNanos;
    }

    /** Queues the batch, and adds its targets to {@code unflushedTargets}. It precedes every other event, so it runs at once. */
    void dispatchBatch(Set<BatchTarget> unflushedTargets) {
        runEvent(() -> {
            List<Route> routes = router.chooseRoutes(batch.scope(), _ -> true);
            firstRouteCount = routes.size();
            for (Route route : routes) {
                QueryBatch routed = batch.withPartitions(route.partitions());
                startAttempt(routed, openQueries, route);
                router.recordDispatch(routed, route.target(), computeTimeoutMs());
                unflushedTargets.add(route.target());
            }
            if (routes.isEmpty()) {
                nextReviewNanos = startNanos;
            }
        });
    }

    boolean isFinished() {
        return isFinished;
    }

    /** Ends the queries from index {@code start} to before {@code end} without results. Targets learn of it once none is open. */
    void cancelQueries(int start, int end) {
        runEvent(() -> {
            for (int query = start; query < end; query++) {
                if (openQueries.get(query)) {
                    openQueries.clear(query);
                    parts.set(query, List.of());
                    listener.getReservation(query).releaseBytes();
                }
            }
        });
    }

    /** Call it periodically: it ends, hedges and retries what is due. */
    void checkTimeouts(long nowNanos) {
        if (nowNanos - nextReviewNanos >= 0) {
            nextReviewNanos = nowNanos + REVIEW_INTERVAL_NANOS;
            runEvent(() -> {
                expireQueries(nowNanos);
                List.copyOf(attempts).forEach(attempt -> hedgeAttempt(attempt, nowNanos));
                retryQueries(nowNanos);
                reportMissingPartitions(nowNanos);
            });
        }
    }

    private void runEvent(Runnable event) {
        events.execute(() -> {
            if (isFinished) {
                return;
            }
            event.run();
            if (hasUnflushedResults) {
                hasUnflushedResults = false;
                listener.flushResults();
            }
            if (openQueries.isEmpty()) {
                isFinished = true;
                attempts.forEach(this::cancelAttempt);
            }
        });
    }

    private void startAttempt(QueryBatch routed, BitSet queries, Route route) {
        Attempt attempt = new Attempt(route, queries, scheduler.readNanos());
        attempts.add(attempt);
        attempt.canceller = route.target()
                .queueBatch(routed, computeTimeoutMs(), response -> runEvent(() -> receiveResponse(attempt, response)));
    }

    private void repeatQueries(BitSet queries, List<Route> routes) {
        hasRepeats = true;
        QueryBatch selected = batch.selectQueries(queries);
        for (Route route : routes) {
            startAttempt(selected.withPartitions(route.partitions()), queries, route);
            route.target().flushBatches();
        }
    }

    private int computeTimeoutMs() {
        return (int)
                Math.max(1, TimeUnit.NANOSECONDS.toMillis(latestDeadline.getExpiryNanos() - scheduler.readNanos()) + 1);
    }

    private void receiveResponse(Attempt attempt, BatchResponse response) {
        long nowNanos = scheduler.readNanos();
        if (!response.getMissingPartitions().isEmpty()) {
            attempt.unansweredPartitions =
                    BitSet.valueOf(response.getMissingPartitions().asReadOnlyByteBuffer());
        }
        for (int i = 0; i < response.getResultsCount(); i++) {
            int query = attempt.markAnswered(response.getQueryIndexes(i));
            ReaderResponse result = response.getResults(i);
            if (!isUseful(attempt, query)) {
                continue;
            }
            if (!result.hasFailure()) {
                addResult(query, attempt.route.partitions(), result);
                continue;
            }
            attempt.recordFailure(query, result.getFailure(), nowNanos);
            if (attempt.getFailureCode(query) == ErrorCode.PAYLOAD_TOO_LARGE) {
                discardResults(query, attempt.route.partitions());
            } else if (!router.isRetriable(attempt.getFailureCode(query))) {
                failQuery(query, describeFailure(attempt, query));
            }
        }
        router.recordResults(batch.scope().lane(), response.getResultsCount());
        if (attempt.hasFailures()) {
            retryQueries(nowNanos);
            nextReviewNanos = nowNanos;
        } else if (attempt.pendingQueries.isEmpty()) {
            ReaderResponse result = response.getResults(0);
            router.recordLatency(
                    attempt.route.target(),
                    batch.scope().lane(),
                    nowNanos - attempt.startNanos,
                    result.hasHits() || result.hasCandidates());
            if (++answeredAttemptCount == Math.ceilDiv(firstRouteCount, 2)) {
                stragglerDelayNanos = router.computeStragglerDelayNanos(firstRouteCount, nowNanos - startNanos);
                nextReviewNanos = startNanos + Math.min(nextReviewNanos - startNanos, stragglerDelayNanos);
            }
        }
    }

    /** A result cannot be split by partition, so it is useless once another has covered one of its partitions. */
    private boolean isUseful(Attempt attempt, int query) {
        return openQueries.get(query) && (!hasRepeats || attempt.isSubsetOf(missingPartitions.get(query)));
    }

    private void addResult(int query, BitSet partitions, ReaderResponse result) {
        ResultReservation reservation = listener.getReservation(query);
        if (oversizedQueries.get(query) || !reservation.tryAddResult(result)) {
            if (oversizedQueries.get(query) || !hasPermit(query)) {
                discardResults(query, partitions);
                return;
            }
            TidemarkException refusal = reservation.tryExceedQuota();
            if (refusal != null) {
                failQuery(query, refusal);
                return;
            }
        }
        parts.get(query).add(result);
        missingPartitions.get(query).andNot(partitions);
        if (missingPartitions.get(query).isEmpty()) {
            completeQuery(query, parts.get(query));
        }
    }

    /**
     * Frees the results of a query that needs a permit, and counts {@code partitions} as answered. The query fails only once
     * all partitions have answered, so that its root does not wait for a stalled reader with the permit.
     */
    private void discardResults(int query, BitSet partitions) {
        oversizedQueries.set(query);
        parts.get(query).clear();
        listener.getReservation(query).releaseBytes();
        missingPartitions.get(query).andNot(partitions);
        if (missingPartitions.get(query).isEmpty()) {
            failQuery(
                    query,
                    new TidemarkException(
                            ErrorCode.PAYLOAD_TOO_LARGE, "The broker has no memory for results without a permit"));
        }
    }

    /** A root repeats a query that is too large with one of its few permits, so that every read can finish. */
    private boolean hasPermit(int query) {
        if (queriesWithPermit == null) {
            List<ReaderRequest> requests = batch.decodeQueries();
            queriesWithPermit = new BitSet();
            for (int index = 0; index < requests.size(); index++) {
                queriesWithPermit.set(index, requests.get(index).getHasMemoryPermit());
            }
        }
        return queriesWithPermit.get(query);
    }

    private void failQuery(int query, TidemarkException refusal) {
        listener.getReservation(query).releaseBytes();
        completeQuery(query, List.of(ResultMerger.createFailure(refusal)));
    }

    private void completeQuery(int query, List<ReaderResponse> results) {
        openQueries.clear(query);
        parts.set(query, List.of());
        hasUnflushedResults = true;
        listener.completeQuery(query, results);
    }

    private void expireQueries(long nowNanos) {
        for (int query = openQueries.nextSetBit(0); query >= 0; query = openQueries.nextSetBit(query + 1)) {
            Deadline deadline = listener.getDeadline(query);
            if (nowNanos - deadline.getExpiryNanos() >= 0) {
                Gap gap = findGap(query);
                TidemarkException timeout = diagnosis.describeTimeout(
                        batch.scope().withPartitions(findUnansweredPartitions(query)), deadline, startNanos, nowNanos);
                boolean wasRefused = gap.isRefused() && timeout.getCode() != ErrorCode.UNAVAILABLE;
                failQuery(query, wasRefused ? describeFailure(gap.failed.getLast(), query) : timeout);
            }
        }
    }

    /** Narrows the query's missing partitions to those that its mergers lack. */
    private BitSet findUnansweredPartitions(int query) {
        BitSet unanswered = (BitSet) missingPartitions.get(query).clone();
        for (Attempt attempt : attempts) {
            if (attempt.pendingQueries.get(query)) {
                BitSet answered = (BitSet) attempt.route.partitions().clone();
                answered.andNot(attempt.unansweredPartitions);
                unanswered.andNot(answered);
            }
        }
        return unanswered.isEmpty() ? missingPartitions.get(query) : unanswered;
    }

    private void reportMissingPartitions(long nowNanos) {
        if (!hasReportedMissingPartitions
                && !openQueries.isEmpty()
                && nowNanos - latestDeadline.arrivalNanos() >= latestDeadline.getTimeoutNanos() / 2) {
            hasReportedMissingPartitions = true;
            BitSet partitions = new BitSet();
            openQueries.stream().forEach(query -> partitions.or(missingPartitions.get(query)));
            listener.reportMissingPartitions(partitions);
        }
    }

    private void hedgeAttempt(Attempt attempt, long nowNanos) {
        long waitNanos = nowNanos - attempt.startNanos;
        long timeoutNanos = latestDeadline.getTimeoutNanos();
        if (attempt.isHedged
                || attempt.pendingQueries.isEmpty()
                || waitNanos
                        < Math.min(
                                stragglerDelayNanos,
                                router.getHedgeDelayNanos(batch.scope().lane(), timeoutNanos))) {
            return;
        }
        BitSet queries = new BitSet();
        attempt.pendingQueries.stream()
                .filter(query -> isUseful(attempt, query))
                .forEach(queries::set);
        if (queries.isEmpty()) {
            return;
        }
        BatchScope scope = batch.scope().withPartitions(attempt.route.partitions());
        Predicate<BatchTarget> lacksCopy = target -> attempts.stream()
                .noneMatch(other -> other.route.target().equals(target)
                        && other.pendingQueries.intersects(queries)
                        && other.route.partitions().intersects(scope.partitions()));
        List<Route> routes = router.chooseHedgeRoutes(
                scope, queries.cardinality(), attempt.route.target(), waitNanos, timeoutNanos, lacksCopy);
        if (routes.isEmpty()) {
            diagnosis.detectOutages(scope, nowNanos);
        } else {
            attempt.isHedged = true;
            repeatQueries(queries, routes);
        }
    }

    /**
     * The partitions of a query that only hedged attempts, or none, may still answer.
     *
     * @param hedged those attempts
     * @param failed the attempts that failed on one of the partitions, oldest first
     */
    private record Gap(BitSet partitions, List<Attempt> hedged, List<Attempt> failed) {
        boolean isRefused() {
            return hedged.isEmpty() && !failed.isEmpty();
        }
    }

    private Gap findGap(int query) {
        Gap gap = new Gap((BitSet) missingPartitions.get(query).clone(), new ArrayList<>(0), new ArrayList<>(0));
        for (Attempt attempt : attempts) {
            if (attempt.pendingQueries.get(query) && !attempt.isHedged && isUseful(attempt, query)) {
                gap.partitions.andNot(attempt.route.partitions());
            }
        }
        for (int i = 0; i < attempts.size() && !gap.partitions.isEmpty(); i++) {
            Attempt attempt = attempts.get(i);
            if (attempt.route.partitions().intersects(gap.partitions)) {
                if (attempt.hasFailed(query)) {
                    gap.failed.add(attempt);
                } else if (attempt.pendingQueries.get(query) && isUseful(attempt, query)) {
                    gap.hedged.add(attempt);
                }
            }
        }
        return gap;
    }

    private void retryQueries(long nowNanos) {
        Map<Gap, BitSet> queriesByGap = new LinkedHashMap<>();
        openQueries.stream().forEach(query -> {
            Gap gap = findGap(query);
            if (!gap.partitions.isEmpty()) {
                queriesByGap.computeIfAbsent(gap, _ -> new BitSet()).set(query);
            }
        });
        queriesByGap.forEach((gap, queries) -> retryGap(gap, queries, nowNanos));
    }

    /** Retries at once on targets that have not failed, and after a backoff on the others. */
    private void retryGap(Gap gap, BitSet queries, long nowNanos) {
        BatchScope scope = batch.scope().withPartitions(gap.partitions);
        List<Route> routes =
                router.chooseRoutes(scope, excludeTargets(gap.hedged).and(excludeTargets(gap.failed)));
        if (routes.isEmpty() && !gap.failed.isEmpty()) {
            Attempt last = gap.failed.getLast();
            for (int query = queries.nextSetBit(0);
                    query >= 0 && gap.isRefused();
                    query = queries.nextSetBit(query + 1)) {
                ErrorCode code = last.getFailureCode(query);
                if (code == ErrorCode.OVERLOADED || code == ErrorCode.INTERNAL) {
                    failQuery(query, describeFailure(last, query));
                    queries.clear(query);
                }
            }
            long backoffNanos = MIN_BACKOFF_NANOS << Math.min(gap.failed.size(), MAX_BACKOFF_DOUBLINGS);
            if (!queries.isEmpty() && nowNanos - last.failureNanos >= backoffNanos) {
                routes = router.chooseRoutes(scope, excludeTargets(gap.hedged));
            }
        }
        if (routes.isEmpty()) {
            diagnosis.detectOutages(scope, nowNanos);
        } else {
            router.recordFailover(scope.lane());
            repeatQueries(queries, routes);
        }
    }

    private static Predicate<BatchTarget> excludeTargets(List<Attempt> excluded) {
        return target ->
                excluded.stream().noneMatch(attempt -> attempt.route.target().equals(target));
    }

    private void cancelAttempt(Attempt attempt) {
        if (!attempt.pendingQueries.isEmpty()) {
            attempt.canceller.run();
            if (attempt.isHedged) {
                // The time until the cancellation is only a lower bound of the latency.
                router.recordLatency(
                        attempt.route.target(),
                        batch.scope().lane(),
                        2 * (scheduler.readNanos() - attempt.startNanos),
                        false);
            }
        }
    }

    private TidemarkException describeFailure(Attempt attempt, int query) {
        String cause = attempt.getFailure(query).getMessage();
        if (cause.startsWith(FAILURE_PREFIX)) {
            // A merger has already named the partition and the reader.
            return new TidemarkException(attempt.getFailureCode(query), cause);
        }
        BatchScope scope = batch.scope().withPartitions(attempt.route.partitions());
        return new TidemarkException(
                attempt.getFailureCode(query),
                FAILURE_PREFIX + diagnosis.findWeakestPartition(scope, scheduler.readNanos()) + " at snapshot "
                        + scope.snapshotTs() + ": " + attempt.route.target() + " reported: "
                        + cause);
    }
}
