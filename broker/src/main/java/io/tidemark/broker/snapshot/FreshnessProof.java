package io.tidemark.broker.snapshot;

import com.google.common.base.Ticker;
import io.tidemark.api.cluster.ControllerClient;
import io.tidemark.api.proto.Cut;
import io.tidemark.query.route.TimestampWaiters;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Bounds staleness without synchronized clocks. A cut that was proposed after local time t covers every write that was
 * acknowledged before t. A broker that is paused or cut off gets no new proofs, and so refuses by itself.
 *
 * <p>The monotonic clock stops while the machine is suspended, so a proof also ages by any change of the wall clock against it.
 * If both clocks stop, only the other nodes' timestamps show it; see {@link #confirmSnapshot}.
 */
public final class FreshnessProof {
    public static final long NO_PROOF = Long.MAX_VALUE;
    /** The contract's 2 s, less a margin for clock rate error. */
    private static final long MAX_STALENESS_NANOS = Duration.ofMillis(1_950).toNanos();
    /** Above the age of any valid proof, so that a reader's lag alone never exceeds it. */
    private static final long MAX_SNAPSHOT_AGE_MICROS = 2_000_000;
    /** A slower reply may have been delayed after its cut, so it says little about the current timestamp. */
    private static final long MAX_CLOCK_ROUND_TRIP_NANOS = Duration.ofSeconds(1).toNanos();

    private final ControllerClient controller;
    private final Ticker ticker;
    private final InstantSource wallClock;
    private final TimestampWaiters waiters = new TimestampWaiters();
    private volatile List<Proof> proofs = List.of();
    /** A proof that was requested earlier holds only for the reads that had arrived by then. */
    private volatile long revocationNanos;

    private volatile long clockOffsetMicros;
    private volatile long runningOffsetMicros;

    public FreshnessProof(ControllerClient controller, Ticker ticker) {
        this(controller, ticker, InstantSource.system());
    }

    FreshnessProof(ControllerClient controller, Ticker ticker, InstantSource wallClock) {
        this.controller = controller;
        this.ticker = ticker;
        this.wallClock = wallClock;
        revocationNanos = ticker.read();
        setClock(controller.getView().getLatestCut().getTs());
    }

    /** Call it periodically. Requests overlap, so one that is stuck on a failed leader does not delay the next. */
    @SuppressWarnings("FutureReturnValueIgnored") // A failed request only means that no proof is added.
    public void requestProof() {
        long requestWallMs = wallClock.millis();
        long requestNanos = ticker.read();
        controller.awaitFreshCut().thenAccept(cutTs -> addProof(new Proof(requestNanos, requestWallMs, cutTs)));
    }

    /** Returns the lowest timestamp that is provably fresh for a read that arrived then, or {@link #NO_PROOF}. */
    public long getFreshTs(long arrivalNanos) {
        long nowNanos = ticker.read();
        long nowWallMs = wallClock.millis();
        long freshTs = NO_PROOF;
        for (Proof proof : proofs) {
            if (proof.isValidAt(arrivalNanos, nowNanos, nowWallMs, revocationNanos)) {
                freshTs = Math.min(freshTs, proof.cutTs());
            }
        }
        return freshTs;
    }

    /**
     * Returns false, and revokes the proofs, if {@code snapshotTs} was too old at the read's arrival by the cluster's own clock.
     *
     * @param observedTs a timestamp that another node has reached by now
     */
    boolean confirmSnapshot(long snapshotTs, long observedTs, long arrivalNanos) {
        long nowNanos = ticker.read();
        if (observedTs - TimeUnit.NANOSECONDS.toMicros(nowNanos - arrivalNanos) - snapshotTs
                <= MAX_SNAPSHOT_AGE_MICROS) {
            return true;
        }
        synchronized (this) {
            if (hasRevocationSince(arrivalNanos)) {
                return false;
            }
            revocationNanos = ticker.read() + 1;
        }
        requestProof();
        return false;
    }

    /** Returns true if a read that arrived then gets only proofs that were requested later, which depend on no clock. */
    boolean hasRevocationSince(long arrivalNanos) {
        return revocationNanos - arrivalNanos > 0;
    }

    /** Returns true if a cut that was requested after the arrival lies below {@code ts}, so no earlier response had it. */
    boolean isUnissued(long ts, long arrivalNanos) {
        return proofs.stream().anyMatch(proof -> proof.requestNanos() - arrivalNanos > 0 && proof.cutTs() < ts);
    }

    /**
     * Returns the cluster's current timestamp, extrapolated with the monotonic clock, so that it advances even while
     * this broker is cut off.
     */
    public long estimateCurrentTs() {
        return Math.max(controller.getView().getLatestCut().getTs(), readMicros() + clockOffsetMicros);
    }

    /** Returns {@link #estimateCurrentTs} less all skips of the timestamps, so that a difference is elapsed time. */
    public long estimateRunningMicros() {
        Cut cut = controller.getView().getLatestCut();
        return Math.max(cut.getTs() - cut.getSkippedMicros(), readMicros() + runningOffsetMicros);
    }

    void awaitProof(long arrivalNanos, long timeoutNanos) {
        waiters.awaitTimestamp(0, timeoutNanos, () -> getFreshTs(arrivalNanos) != NO_PROOF);
    }

    private synchronized void addProof(Proof proof) {
        long nowNanos = ticker.read();
        long nowWallMs = wallClock.millis();
        // A read that arrived earlier and loses its proof here uses a newer one, which is stricter.
        proofs = Stream.concat(
                        proofs.stream()
                                .filter(older -> older.isValidAt(nowNanos, nowNanos, nowWallMs, revocationNanos)),
                        Stream.of(proof))
                .toList();
        if (nowNanos - proof.requestNanos() < MAX_CLOCK_ROUND_TRIP_NANOS) {
            setClock(proof.cutTs());
        }
        waiters.publishTimestamp(proof.cutTs());
    }

    private void setClock(long ts) {
        long offsetMicros = ts - readMicros();
        clockOffsetMicros = offsetMicros;
        runningOffsetMicros = offsetMicros - controller.getView().getLatestCut().getSkippedMicros();
    }

    private long readMicros() {
        return TimeUnit.NANOSECONDS.toMicros(ticker.read());
    }

    private record Proof(long requestNanos, long requestWallMs, long cutTs) {
        /** A proof that was requested after the arrival needs no clock, so a wall clock costs a read at most one refresh. */
        boolean isValidAt(long arrivalNanos, long nowNanos, long nowWallMs, long revocationNanos) {
            long ageNanos = arrivalNanos - requestNanos;
            long stepMs = nowWallMs - requestWallMs - TimeUnit.NANOSECONDS.toMillis(nowNanos - requestNanos);
            return ageNanos < 0
                    || (requestNanos - revocationNanos >= 0
                            && TimeUnit.MILLISECONDS.toNanos(Math.abs(stepMs)) < MAX_STALENESS_NANOS - ageNanos);
        }
    }
}
