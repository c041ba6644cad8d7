package io.tidemark.server.identity;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import io.tidemark.api.cluster.ControllerClient;
import io.tidemark.api.proto.ShardRange;
import io.tidemark.log.proto.Batch;
import java.time.Duration;
import java.util.concurrent.ExecutionException;

/**
 * Compares stored log entries with the retained cuts. A batch's commit deadline lies shortly after its commit timestamp,
 * which entries of another cluster match only by chance. A void batch does not match either, so the majority decides.
 */
final class CutAgreement {
    /** That of release 0.3.0, the last without cluster ids. */
    private static final long COMMIT_WINDOW_MICROS = 4_000_000;

    private static final Duration RETRY_INTERVAL = Duration.ofMillis(500);

    private final Table<Integer, Long, ShardRange> rangesByShardAndLastIndex = HashBasedTable.create();
    private long matchCount;
    private long mismatchCount;

    /** Blocks until the controllers have sent the cuts. */
    CutAgreement(ControllerClient controller) throws InterruptedException {
        long latestTs = controller.getView().getLatestCut().getTs();
        long afterTs = 0;
        while (afterTs < latestTs) {
            try {
                ControllerClient.CutPage page = controller
                        .readCuts(Math.max(afterTs, controller.getView().getLogTruncatedTs()))
                        .get();
                page.cuts().stream()
                        .flatMap(cut -> cut.getRangesList().stream())
                        .filter(range -> range.getRecordCount() > 0)
                        .forEach(range ->
                                rangesByShardAndLastIndex.put(range.getShardId(), range.getLastIndex(), range));
                afterTs = page.throughTs();
            } catch (ExecutionException _) {
                Thread.sleep(RETRY_INTERVAL);
            }
        }
    }

    void compareEntry(int shardId, long term, long index, Batch batch) {
        ShardRange range = rangesByShardAndLastIndex.get(shardId, index);
        if (range == null) {
            return;
        }
        long slackMicros = batch.getCommitDeadlineTs() - range.getFirstCommitTs();
        if (term == range.getLastTerm() && slackMicros >= 0 && slackMicros <= COMMIT_WINDOW_MICROS) {
            matchCount++;
        } else {
            mismatchCount++;
        }
    }

    boolean isConfirmed() {
        return matchCount > mismatchCount;
    }

    boolean isContradicted() {
        return mismatchCount > matchCount;
    }
}
