package io.tidemark.controller.retention;

import com.google.common.collect.Comparators;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.proto.ClusterStatus;
import io.tidemark.api.proto.ErasureStatus;
import io.tidemark.controller.proto.Entry;
import io.tidemark.controller.proto.Erasure;
import io.tidemark.controller.proto.ErasureDecisions;
import io.tidemark.node.Settings;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** The leader's view of the erasures at one cut: what it reports, and what it decides in the next entry. */
public final class ErasureProgress {
    private static final Duration MIN_SCHEDULE_INTERVAL = Duration.ofSeconds(2);
    /** For the steps whose duration does not depend on the data, such as the minute for which a replaced object stays. */
    private static final Duration FIXED_STEP_DURATION = Duration.ofSeconds(90);

    private static final long MIN_FLUSH_INTERVAL_MICROS = TimeUnit.SECONDS.toMicros(3);
    /** The time that a shard needs to close its open file, which takes later records until then. */
    private static final long LOG_FILE_CLOSE_MICROS = TimeUnit.SECONDS.toMicros(3);

    private final Erasures erasures;
    private final ErasureBlockers blockers;
    private final Settings settings;
    private final long latestTs;
    private final long minimumFlushedTs;

    public ErasureProgress(ErasureBlockers blockers) {
        this.blockers = blockers;
        erasures = blockers.erasures();
        settings = blockers.settings();
        latestTs = blockers.latestTs();
        minimumFlushedTs = blockers.manifests().computeMinimumFlushedTs();
    }

    /**
     * A deletion waits for the next erasure, for the retentions and the copy hold, and for the merges. The
     * first and the last each get half of the time that the others leave of {@code max_erasure_delay}.
     */
    private Duration computeScheduleInterval() {
        Duration available = settings.maxErasureDelay().minus(settings.computeErasureWait());
        Duration reserved = Comparators.min(FIXED_STEP_DURATION, available.dividedBy(2));
        return Comparators.max(MIN_SCHEDULE_INTERVAL, available.minus(reserved).dividedBy(2));
    }

    /** Sets the entry's {@code erasure_decisions}, unless there is nothing to decide, and its changes of the known nodes. */
    public void addDecisions(Entry.Builder entry) {
        blockers.knownNodes().addChanges(blockers.nodes(), blockers.topology(), entry);
        ErasureDecisions.Builder decisions = ErasureDecisions.newBuilder()
                .setStartsScheduledErasure(hasElapsed(computeScheduleInterval(), erasures.getScheduledTs()));
        // Most pins end within this time, and a split costs another rewrite, which the hold follows.
        Duration splitDelay = settings.computeErasureWait()
                .minus(settings.computeStoreCopyHold())
                .plus(computeScheduleInterval().dividedBy(4));
        boolean requiresFlush = false;
        for (Erasure erasure : erasures.listPending()) {
            // A record's log_retention counts from its flush, which must not wait for flush_interval or a pause.
            long closedTs = erasure.getTs() + LOG_FILE_CLOSE_MICROS;
            requiresFlush |= closedTs <= latestTs && closedTs > Math.max(minimumFlushedTs, erasures.getFlushTs());
            if (erasure.getCleanupTs() == 0) {
                if (!erasure.getIsPurge()
                        && !erasure.getIsSplit()
                        && erasure.getTs() > blockers.retention().getGcHorizonTs()
                        && hasElapsed(splitDelay, erasure.getTs())) {
                    decisions.setSplitThroughTs(erasure.getTs());
                }
                continue;
            }
            List<ErasureStatus.Blocker> remaining = blockers.listBlockers(erasure);
            if (remaining.isEmpty() && erasure.getIsPurge()) {
                decisions
                        .addCompletedPurgeTimestamps(erasure.getTs())
                        .addAllCompletedPurgeTimestamps(erasure.getRestartedPurgeTimestampsList());
            } else if (remaining.isEmpty()) {
                decisions.setErasedThroughTs(erasure.getTs());
            } else if (erasure.getFinalScanTs() == 0
                    && blockers.listBlockersBeforeFinalScan(erasure).isEmpty()) {
                decisions.addFinalScanPurgeTimestamps(erasure.getTs());
            } else if (remaining.stream().anyMatch(blocker -> blocker.getKind() == ErasureStatus.Blocker.Kind.NODE)) {
                // A log file or a reader's run can hold later writes too, and is deleted only once those are flushed.
                requiresFlush |=
                        erasures.getFlushTs() <= Math.min(minimumFlushedTs, latestTs - MIN_FLUSH_INTERVAL_MICROS);
            }
        }
        decisions.setRequiresFlush(requiresFlush);
        if (!decisions.build().equals(ErasureDecisions.getDefaultInstance())) {
            entry.setErasureDecisions(decisions);
        }
    }

    public ErasureStatus getPurge(long purgeTs) {
        if (erasures.isPurgeComplete(purgeTs)) {
            return ErasureStatus.newBuilder().setTs(purgeTs).build();
        }
        return erasures.listPending().stream()
                .filter(erasure -> erasure.getIsPurge()
                        && (erasure.getTs() == purgeTs
                                || erasure.getRestartedPurgeTimestampsList().contains(purgeTs)))
                .findFirst()
                .map(erasure ->
                        describeErasure(erasure).toBuilder().setTs(purgeTs).build())
                .orElseThrow(() -> new TidemarkException(
                        ErrorCode.INVALID_REQUEST,
                        "purge_ts " + purgeTs + " is not that of a pending purge or of one of the last "
                                + Erasures.MAX_ERASURE_COUNT + "; start one with POST /v1/admin/purges"));
    }

    /** Returns a status with only the fields that concern erasure. */
    public ClusterStatus buildStatus() {
        ClusterStatus.Builder status = ClusterStatus.newBuilder()
                .setErasedThroughTs(erasures.getErasedThroughTs())
                .setErasureIntervalMs(computeScheduleInterval().toMillis())
                .addAllCacheNodes(Stream.concat(
                                erasures.listCacheNodes(blockers.topology()).stream(),
                                blockers.knownNodes().streamAbsentCacheNodes(blockers.nodes(), blockers.topology()))
                        .distinct()
                        .toList());
        if (hasElapsed(settings.maxErasureDelay(), erasures.getDelayStartTs())) {
            erasures.listPending().stream()
                    .filter(erasure -> !erasure.getIsPurge())
                    .findFirst()
                    .map(this::describeErasure)
                    .ifPresent(status::setOverdueErasure);
        }
        return status.build();
    }

    private ErasureStatus describeErasure(Erasure erasure) {
        return ErasureStatus.newBuilder()
                .setTs(erasure.getTs())
                .addAllBlockers(blockers.listBlockers(erasure))
                .build();
    }

    private boolean hasElapsed(Duration duration, long startTs) {
        return latestTs - startTs >= TimeUnit.MICROSECONDS.convert(duration);
    }
}
