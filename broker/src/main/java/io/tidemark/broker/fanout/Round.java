package io.tidemark.broker.fanout;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.proto.Lane;
import io.tidemark.api.proto.ReaderRequest;
import io.tidemark.api.proto.ReaderResponse;
import io.tidemark.broker.fanout.ReplicaChooser.Target;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One request to a set of partitions in one lane, with its hedges and retries. */
public final class Round {
    private static final long MIN_BACKOFF_NANOS = Duration.ofMillis(5).toNanos();
    private static final int MAX_BACKOFF_DOUBLINGS = 6;
    private static final long REVIEW_INTERVAL_NANOS = Duration.ofMillis(20).toNanos();
    /** A call is hedged after this fraction of the timeout at the latest, which leaves time for later rounds. */
    private static final int HEDGE_TIMEOUT_DIVISOR = 8;
    /** A call that has used this fraction of the timeout is failed over regardless of the hedge budget. */
    private static final int FAILOVER_TIMEOUT_DIVISOR = 3;

    private static final int COLD_FAILOVER_TIMEOUT_DIVISOR = 2;

    /** A round with this many calls nearly always has a straggler; see {@code journal/scaling.md}. */
    private static final int WIDE_ROUND_CALL_COUNT = 16;
    /** A wide round hedges early once at most this fraction of its calls is pending. */
    private static final int STRAGGLER_DIVISOR = 8;

    private static final long STRAGGLER_POLL_NANOS = Duration.ofMillis(4).toNanos();
    private static final long STRAGGLER_PERCENT = 150;

    private final FanOut fanOut;
    private final Lane lane;
    private final RequestFactory requestFactory;
    private final boolean requiresSingleReader;
    private final HedgePolicy hedgePolicy;
    private final Call root;
    private boolean isAbandoned;
    private boolean isFinished;
    private boolean hasFoundStragglers;

    Round(FanOut fanOut, Lane lane, BitSet partitions, RequestFactory requestFactory, boolean requiresSingleReader) {
        this.fanOut = fanOut;
        this.lane = lane;
        this.requestFactory = requestFactory;
        this.requiresSingleReader = requiresSingleReader;
        this.hedgePolicy = fanOut.getPool().getHedgePolicy(lane);
        this.root = new Call(null, null, partitions, System.nanoTime());
        fanOut.countRound();
    }

    /** Returns true if the round requires a single reader, and had to stop because none could serve it. */
    public boolean isAbandoned() {
        return isAbandoned;
    }

    /** Returns successful responses that cover each partition once. The round must be finished and not abandoned. */
    public List<Result> getResults() {
        List<Result> results = new ArrayList<>();
        collectResults(root, results);
        return results;
    }

    boolean isFinished() {
        return isFinished;
    }

    /** Sends whatever is due, and finishes the round if it is answered. */
    void advanceCalls(long nowNanos) {
        if (!isFinished && !hasFoundStragglers && root.replacements.size() >= WIDE_ROUND_CALL_COUNT) {
            findStragglers(nowNanos);
        }
        if (!isFinished && (advanceCall(root, nowNanos) || isAbandoned)) {
            cancelCalls();
        }
    }

    void cancelCalls() {
        if (!isFinished) {
            isFinished = true;
            cancelCall(root);
        }
    }

    /** Names what used up the timeout. It names no partition that has answered, or that was given too little time. */
    TidemarkException createTimeoutFailure(int timeoutMs) {
        Call call = Objects.requireNonNullElse(findUnansweredCall(root), root);
        ReplicaSet suspect = describePartition(root);
        if (suspect.getServableTs(fanOut.getCollectionId(), System.nanoTime()) < fanOut.getSnapshotTs()) {
            return new TidemarkException(
                    ErrorCode.UNAVAILABLE,
                    "No replica of " + suspect + " serves snapshot " + fanOut.getSnapshotTs() + " after " + timeoutMs
                            + " ms; retry, and check its readers in GET /v1/status");
        }
        if (call.reader == null || (!call.isPending() && !call.hasSucceeded())) {
            return describeFailure(call, ErrorCode.UNAVAILABLE);
        }
        Deadline deadline = fanOut.getDeadline();
        Call firstAttempt = findFirstAttempt(call);
        if (firstAttempt.startNanos - deadline.arrivalNanos() < deadline.getTimeoutNanos() / 2) {
            ReaderConnection first = Objects.requireNonNullElse(firstAttempt.reader, call.reader);
            return new TidemarkException(
                    ErrorCode.DEADLINE_EXCEEDED,
                    "Reader " + first.getName() + " did not answer for " + describePartition(call)
                            + " within timeout_ms " + timeoutMs + "; retry, or raise timeout_ms");
        }
        return new TidemarkException(
                ErrorCode.DEADLINE_EXCEEDED,
                "The wait for a snapshot, the broker's queue and the read's earlier rounds used most of timeout_ms "
                        + deadline.timeoutMs() + "; retry, or raise timeout_ms");
    }

    private static Call findFirstAttempt(Call call) {
        return call.parent == null || call.parent.reader == null ? call : findFirstAttempt(call.parent);
    }

    /** Once most calls have answered, gives the rest half as long again before they are hedged. */
    private void findStragglers(long nowNanos) {
        List<Call> pending = root.replacements.stream().filter(Call::isPending).toList();
        if (pending.size() * STRAGGLER_DIVISOR > root.replacements.size()) {
            fanOut.requestWakeup(nowNanos + STRAGGLER_POLL_NANOS);
            return;
        }
        hasFoundStragglers = true;
        for (Call call : pending) {
            long hedgeNanos = call.startNanos + (nowNanos - call.startNanos) * STRAGGLER_PERCENT / 100;
            if (hedgeNanos - call.reviewNanos < 0) {
                call.reviewNanos = hedgeNanos;
            }
        }
    }

    /** Returns true if the call's partitions are answered. */
    private boolean advanceCall(Call call, long nowNanos) {
        ReaderResponse response = call.response;
        if (response != null && !response.hasFailure()) {
            return true;
        }
        if (call.replacements.isEmpty()) {
            if (call.reader != null && response == null) {
                hedgeCall(call, call.reader, nowNanos);
            } else {
                retryCall(call, response, nowNanos);
            }
        }
        if (call.replacements.isEmpty()) {
            fanOut.requestWakeup(call.reviewNanos);
            return false;
        }
        boolean isAnswered = true;
        for (Call replacement : call.replacements) {
            isAnswered &= advanceCall(replacement, nowNanos);
        }
        return isAnswered;
    }

    private void hedgeCall(Call call, ReaderConnection reader, long nowNanos) {
        if (nowNanos - call.reviewNanos < 0) {
            return;
        }
        call.reviewNanos = nowNanos + REVIEW_INTERVAL_NANOS;
        boolean isSilent = reader.getSilenceNanos(nowNanos) >= getHedgeDelayNanos();
        if (isSilent) {
            reader.markSuspected();
        }
        long failoverNanos = fanOut.getDeadline().getTimeoutNanos() / FAILOVER_TIMEOUT_DIVISOR;
        // A cold reader loses to a slow one, and each call costs it many times the CPU.
        boolean allowsColdReader = !reader.isResponsive(nowNanos)
                || reader.getSlowStart().isCold(nowNanos)
                || nowNanos - call.startNanos >= fanOut.getDeadline().getTimeoutNanos() / COLD_FAILOVER_TIMEOUT_DIVISOR;
        List<Target> targets = chooseTargets(
                call,
                candidate -> candidate.isResponsive(nowNanos)
                        && !call.isWaitingFor(candidate)
                        && (allowsColdReader || !candidate.getSlowStart().isCold(nowNanos)));
        if (targets.isEmpty()) {
            if (!reader.isResponsive(nowNanos)) {
                reportStall(call, nowNanos);
            }
        } else if (isSilent || nowNanos - call.startNanos >= failoverNanos) {
            hedgePolicy.recordFailover();
            replaceCall(call, targets, nowNanos);
        } else if (hedgePolicy.tryAcquireHedge()) {
            replaceCall(call, targets, nowNanos);
        }
    }

    /** Replaces a failed call or the root: at once on untried readers, and after a backoff on the others. */
    private void retryCall(Call call, @Nullable ReaderResponse failed, long nowNanos) {
        ErrorCode code = failed == null
                ? ErrorCode.UNAVAILABLE
                : ErrorCode.parseWireName(failed.getFailure().getCode());
        if (code == ErrorCode.SNAPSHOT_EXPIRED
                || code == ErrorCode.COLLECTION_NOT_FOUND
                || code == ErrorCode.INVALID_REQUEST) {
            throw describeFailure(call, code);
        }
        if (code == ErrorCode.PAYLOAD_TOO_LARGE && repeatWithoutSizeLimit(call)) {
            return;
        }
        List<Target> targets = chooseTargets(call, candidate -> !call.hasTried(candidate));
        if (targets.isEmpty()) {
            // Large responses congest a reader's stream by themselves, so the others of their round wait for their
            // turn.
            boolean isOverloaded = code == ErrorCode.OVERLOADED && !fanOut.allowsLargeResponses();
            if ((isOverloaded || code == ErrorCode.INTERNAL) && !hasPendingAncestor(call)) {
                throw describeFailure(call, code);
            }
            if (call.isBackingOff && nowNanos - call.reviewNanos < 0) {
                return;
            }
            if (call.isBackingOff) {
                targets = chooseTargets(call, candidate -> !call.isWaitingFor(candidate));
            }
            call.isBackingOff = true;
            call.reviewNanos = nowNanos + (MIN_BACKOFF_NANOS << Math.min(call.getDepth(), MAX_BACKOFF_DOUBLINGS));
            if (!hasPendingAncestor(call)) {
                reportStall(call, nowNanos);
            }
        }
        if (!targets.isEmpty()) {
            if (failed != null) {
                hedgePolicy.recordFailover();
            }
            replaceCall(call, targets, nowNanos);
        }
    }

    /** Returns false if no reader can take the call now. */
    private boolean repeatWithoutSizeLimit(Call call) {
        fanOut.allowLargeResponses();
        List<Target> targets = chooseTargets(call, _ -> true);
        replaceCall(call, targets, System.nanoTime());
        return !targets.isEmpty();
    }

    private void reportStall(Call call, long nowNanos) {
        call.partitions.stream()
                .forEach(partition ->
                        fanOut.getPool().getReplicaSet(lane, partition).detectOutage(nowNanos));
        fanOut.reportStall();
    }

    private void replaceCall(Call call, List<Target> targets, long nowNanos) {
        if (call.parent != null) {
            fanOut.wakeOnEveryResponse();
        }
        if (requiresSingleReader && targets.size() > 1) {
            isAbandoned = true;
            return;
        }
        for (Target target : targets) {
            Call replacement = new Call(call, target.reader(), target.partitions(), nowNanos);
            replacement.reviewNanos = nowNanos + getHedgeDelayNanos();
            call.replacements.add(replacement);
            replacement.callId = target.reader()
                    .startCall(
                            fanOut.prepareCall(requestFactory.createRequest(target.partitions()), target.partitions()),
                            response -> completeCall(replacement, response));
            if (call.parent == null && !target.reader().getSlowStart().isCold(nowNanos)) {
                sendShadowCalls(target, nowNanos);
            }
        }
    }

    /** Copies a call to the cold replicas of its first partition, and discards their responses. */
    private void sendShadowCalls(Target original, long nowNanos) {
        BitSet partitions = original.partitions();
        for (ReaderConnection reader :
                fanOut.getPool().getReplicaSet(lane, partitions.nextSetBit(0)).getReaders()) {
            SlowStart slowStart = reader.getSlowStart();
            if (!slowStart.isCold(nowNanos)) {
                continue;
            }
            BitSet served = reader.getServedPartitions()
                    .selectPartitions(partitions, fanOut.getCollectionId(), fanOut.getSnapshotTs());
            if (served.isEmpty()) {
                continue;
            }
            ReaderRequest.Builder request = fanOut.addSharedFields(requestFactory.createRequest(served), served);
            if (slowStart.tryBeginShadowCall(nowNanos)) {
                reader.startCall(request, response -> {
                    long endNanos = System.nanoTime();
                    double peerLatencyMs = original.reader().getLatency().getLatencyMs(endNanos);
                    slowStart.endShadowCall(!response.hasFailure(), nowNanos, endNanos, peerLatencyMs);
                });
            }
        }
    }

    /** Runs on a gRPC thread. */
    private void completeCall(Call call, ReaderResponse response) {
        call.response = response;
        long nowNanos = System.nanoTime();
        if (response.hasHits()) {
            hedgePolicy.recordResponse(nowNanos - call.startNanos);
        }
        if (!response.hasFailure()) {
            call.recordLatency(nowNanos);
        }
        fanOut.reportResponse(response.hasFailure());
    }

    private void cancelCall(Call call) {
        if (call.reader != null && call.isPending()) {
            call.isCancelled = true;
            if (!call.replacements.isEmpty()) {
                // The call has lost to its hedge, so its latency is at least this.
                call.recordLatency(System.nanoTime());
            }
            call.reader.cancelCall(call.callId);
        }
        call.replacements.forEach(this::cancelCall);
    }

    private List<Target> chooseTargets(Call call, Predicate<ReaderConnection> isAllowed) {
        List<Target> targets = ReplicaChooser.chooseTargets(
                fanOut.getPool(), lane, call.partitions, fanOut.getCollectionId(), fanOut.getSnapshotTs(), isAllowed);
        return lane == Lane.VECTOR && call.parent == null ? fanOut.splitTargets(targets) : targets;
    }

    private long getHedgeDelayNanos() {
        return Math.min(hedgePolicy.getDelayNanos(), fanOut.getDeadline().getTimeoutNanos() / HEDGE_TIMEOUT_DIVISOR);
    }

    private TidemarkException describeFailure(Call call, ErrorCode code) {
        ReaderResponse response = call.response;
        String cause = call.reader == null || response == null
                ? "no replica is connected"
                : "reader " + call.reader.getName() + " reported: "
                        + response.getFailure().getMessage();
        return new TidemarkException(
                code,
                "Cannot read " + describePartition(call) + " at snapshot " + fanOut.getSnapshotTs() + ": " + cause);
    }

    /** Names the partition with the fewest serving replicas, because that is the one to repair. */
    private ReplicaSet describePartition(Call call) {
        long nowNanos = System.nanoTime();
        return call.partitions.stream()
                .mapToObj(partition -> fanOut.getPool().getReplicaSet(lane, partition))
                .min(Comparator.comparingInt(
                        replicas -> replicas.countReplicas(Math.max(1, fanOut.getSnapshotTs()), nowNanos)))
                .orElseThrow();
    }

    private static boolean hasPendingAncestor(Call call) {
        return call.parent != null && (call.parent.isPending() || hasPendingAncestor(call.parent));
    }

    private static @Nullable Call findUnansweredCall(Call call) {
        if (call.hasSucceeded()) {
            return null;
        }
        if (call.replacements.isEmpty()) {
            return call;
        }
        // A replacement narrows the partitions down, unless it has failed while this call is still pending.
        return call.replacements.stream()
                .map(Round::findUnansweredCall)
                .filter(Objects::nonNull)
                .findFirst()
                .map(replacement -> call.isPending() && !replacement.isPending() ? call : replacement)
                .orElse(null);
    }

    private static void collectResults(Call call, List<Result> results) {
        ReaderResponse response = call.response;
        if (response != null && !response.hasFailure()) {
            results.add(new Result(call.partitions, response));
        } else {
            call.replacements.forEach(replacement -> collectResults(replacement, results));
        }
    }

    /** Creates the lane-specific part of the request for the partitions that one reader is to answer. */
    public interface RequestFactory {
        ReaderRequest.Builder createRequest(BitSet partitions);
    }

    public record Result(BitSet partitions, ReaderResponse response) {}
}
