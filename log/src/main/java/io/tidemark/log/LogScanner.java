package io.tidemark.log;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.cluster.ClusterView;
import io.tidemark.api.cluster.ControllerClient.CutPage;
import io.tidemark.api.proto.Cut;
import io.tidemark.api.proto.ShardRange;
import io.tidemark.api.proto.WriteRecord;
import io.tidemark.log.proto.Entry;
import io.tidemark.log.proto.RecordList;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;

/** Merges the shards into {@code commit_ts} order by following the cuts, and drops void records. Confined to one thread. */
final class LogScanner implements AutoCloseable {
    private static final int IMMEDIATE_RETRY_COUNT = 3;
    private static final int RETRY_DELAY_MS = 100;

    interface RecordSink {
        /** Returns false to end the scan, after which the scanner must not be used again. */
        boolean acceptRecord(long commitTs, WriteRecord record) throws InterruptedException;
    }

    private final ClusterView view;
    private final CutHistory history;
    private final ConsumerEnvironment environment;
    private final RecordFilter filter;
    private final Map<Integer, ShardReader> readers = new HashMap<>();
    private final MemberHealth memberHealth;
    private long positionTs;
    private int failureCount;

    LogScanner(
            ClusterView view, CutHistory history, ConsumerEnvironment environment, RecordFilter filter, long afterTs) {
        this.view = view;
        this.history = history;
        this.environment = environment;
        this.filter = filter;
        this.memberHealth = new MemberHealth(environment::readNanos);
        this.positionTs = afterTs;
    }

    /** Returns the timestamp through which every selected record was passed to a sink. */
    long getPositionTs() {
        return positionTs;
    }

    /**
     * Scans one page of cuts. There must be a cut above the position.
     *
     * @return null, or a transient failure after which the next call continues from the position
     * @throws TidemarkException with {@code snapshot_expired} if the log is truncated above the position
     */
    @Nullable
    TidemarkException scanCuts(RecordSink sink) throws InterruptedException {
        long startTs = positionTs;
        try {
            scanPage(readCuts(), sink);
            failureCount = 0;
            return null;
        } catch (TidemarkException failure) {
            if (failure.getCode() == ErrorCode.SNAPSHOT_EXPIRED) {
                throw failure;
            }
            checkNotTruncated();
            failureCount = positionTs > startTs ? 1 : failureCount + 1;
            if (failureCount % IMMEDIATE_RETRY_COUNT == 0) {
                environment.sleepMillis(RETRY_DELAY_MS);
            }
            return failure;
        }
    }

    void checkNotTruncated() {
        long truncatedTs = view.getLogTruncatedTs();
        if (positionTs < truncatedTs) {
            throw new TidemarkException(
                    ErrorCode.SNAPSHOT_EXPIRED,
                    "Cannot read changes after " + positionTs + ": the log is truncated through " + truncatedTs
                            + ". Start at a later after_ts, or raise log_retention");
        }
    }

    private CutPage readCuts() throws InterruptedException {
        CutPage page;
        try {
            page = history.readCuts(positionTs).get();
        } catch (ExecutionException exception) {
            throw exception.getCause() instanceof TidemarkException failure
                    ? failure
                    : new TidemarkException(ErrorCode.UNAVAILABLE, "Cannot read cuts: " + exception.getCause());
        }
        if (page.throughTs() <= positionTs) {
            throw new TidemarkException(ErrorCode.UNAVAILABLE, "The controller returned no cut above " + positionTs);
        }
        return page;
    }

    private void scanPage(CutPage page, RecordSink sink) throws InterruptedException {
        memberHealth.startScan();
        for (Cut cut : page.cuts()) {
            for (ShardRange range : cut.getRangesList()) {
                long lastTs = range.getFirstCommitTs() + range.getRecordCount() - 1;
                if (lastTs > positionTs && filter.matchesRange(range) && !scanRange(range, sink)) {
                    return;
                }
            }
            positionTs = Math.max(positionTs, cut.getTs());
        }
        positionTs = page.throughTs();
    }

    private boolean scanRange(ShardRange range, RecordSink sink) throws InterruptedException {
        ShardReader reader = readers.computeIfAbsent(range.getShardId(), this::openReader);
        for (Entry entry = reader.takeEntry(range); entry != null; entry = reader.takeEntry(range)) {
            long firstCommitTs = range.getFirstCommitTs() + (entry.getFirstSequence() - range.getFirstSequence());
            // Not aliased: a consumer that retains one id must not retain the whole entry.
            RecordList records = LogFormat.parseMessage(
                    RecordList.parser(), entry.getRecords().newCodedInput());
            for (int index = 0; index < records.getRecordsCount(); index++) {
                WriteRecord record = records.getRecords(index);
                long commitTs = firstCommitTs + LogFormat.getPosition(records, index);
                if (commitTs > positionTs) {
                    positionTs = commitTs;
                    boolean isVoid = commitTs > LogFormat.getCommitDeadlineTs(record, entry.getCommitDeadlineTs())
                            || LogFormat.isRevoked(range, entry.getCommitDeadlineTs())
                            || LogFormat.hasPatchConflict(range, commitTs)
                            || LogFormat.hasLostName(view, record, commitTs);
                    if (!isVoid && !sink.acceptRecord(commitTs, record)) {
                        return false;
                    }
                }
            }
        }
        return true;
    }

    private ShardReader openReader(int shardId) {
        return new ShardReader(() -> LogFormat.getShard(view, shardId), filter, environment, memberHealth);
    }

    @Override
    public void close() {
        readers.values().forEach(ShardReader::close);
    }
}
