package io.tidemark.testsupport;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.cluster.ControllerClient;
import io.tidemark.api.proto.BatchRevocation;
import io.tidemark.api.proto.Cut;
import io.tidemark.api.proto.LogShard;
import io.tidemark.api.proto.ShardRange;
import io.tidemark.api.proto.ShardReport;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** The cuts and log shards of a {@link FakeController}. */
final class FakeSequencer {
    private static final int PAGE_CUT_COUNT = 16;

    private final List<LogShard> shards = new ArrayList<>();
    private final Map<Integer, ShardReport> reports = new TreeMap<>();
    private final List<Cut> cuts = new ArrayList<>();
    private final Map<Integer, List<Long>> revokedDeadlinesByShard = new TreeMap<>();
    private Cut latestCut;
    private long truncatedTs;

    FakeSequencer(long startTs, int shardCount, List<String> members) {
        latestCut = Cut.newBuilder().setTs(startTs).build();
        for (int id = 0; id < shardCount; id++) {
            shards.add(LogShard.newBuilder()
                    .setId(id)
                    .addAllMembers(members)
                    .setSequencedIndex(-1)
                    .setTruncatedIndex(-1)
                    .build());
        }
    }

    synchronized Cut advanceTimestamp(long micros) {
        latestCut = Cut.newBuilder()
                .setTs(latestCut.getTs() + micros)
                .setSkippedMicros(latestCut.getSkippedMicros())
                .setManifestVersion(latestCut.getManifestVersion() + 1)
                .build();
        return latestCut;
    }

    synchronized void skipTimestamps(long micros) {
        latestCut = latestCut.toBuilder()
                .setTs(latestCut.getTs() + micros)
                .setSkippedMicros(latestCut.getSkippedMicros() + micros)
                .build();
    }

    synchronized Cut sequenceReports(long elapsedMicros) {
        Cut.Builder cut =
                Cut.newBuilder().setPreviousTs(latestCut.getTs()).setSkippedMicros(latestCut.getSkippedMicros());
        long nextTs = latestCut.getTs() + elapsedMicros;
        for (ShardReport report : reports.values()) {
            LogShard shard = shards.get(report.getShardId());
            if (report.getLastIndex() > shard.getSequencedIndex()) {
                long firstSequence = shard.getNextSequence();
                cut.addRanges(ShardRange.newBuilder()
                        .setShardId(shard.getId())
                        .setAfterIndex(shard.getSequencedIndex())
                        .setLastIndex(report.getLastIndex())
                        .setLastTerm(report.getLastTerm())
                        .setFirstSequence(firstSequence)
                        .setRecordCount(report.getNextSequence() - firstSequence)
                        .setFirstCommitTs(nextTs)
                        .addAllRevokedDeadlines(revokedDeadlinesByShard.getOrDefault(shard.getId(), List.of()))
                        .setPartitions(report.getPartitions()));
                nextTs += report.getNextSequence() - firstSequence;
                shards.set(
                        shard.getId(),
                        shard.toBuilder()
                                .setSequencedIndex(report.getLastIndex())
                                .setNextSequence(report.getNextSequence())
                                .build());
            }
        }
        reports.clear();
        latestCut = cut.setTs(nextTs).build();
        if (latestCut.getRangesCount() > 0) {
            cuts.add(latestCut);
        }
        return latestCut;
    }

    synchronized void revokeBatches(BatchRevocation revocation) {
        revokedDeadlinesByShard
                .computeIfAbsent(revocation.getShardId(), _ -> new ArrayList<>())
                .add(revocation.getCommitDeadlineTs());
    }

    synchronized List<Cut> listCuts() {
        return List.copyOf(cuts);
    }

    synchronized void truncateLog(long throughTs) {
        truncatedTs = throughTs;
        while (!cuts.isEmpty() && cuts.getFirst().getTs() <= throughTs) {
            for (ShardRange range : cuts.removeFirst().getRangesList()) {
                LogShard.Builder shard = shards.get(range.getShardId()).toBuilder();
                shards.set(
                        shard.getId(),
                        shard.setTruncatedIndex(range.getLastIndex()).build());
            }
        }
    }

    synchronized void reportShard(ShardReport report) {
        reports.merge(
                report.getShardId(),
                report,
                (left, right) -> left.getLastIndex() > right.getLastIndex() ? left : right);
    }

    synchronized CompletableFuture<ControllerClient.CutPage> readCuts(long afterTs) {
        if (afterTs < truncatedTs) {
            return CompletableFuture.failedFuture(new TidemarkException(ErrorCode.SNAPSHOT_EXPIRED, "truncated"));
        }
        List<Cut> page = cuts.stream()
                .filter(cut -> cut.getTs() > afterTs)
                .limit(PAGE_CUT_COUNT)
                .toList();
        Cut last = page.size() == PAGE_CUT_COUNT ? page.getLast() : latestCut;
        return CompletableFuture.completedFuture(new ControllerClient.CutPage(page, last.getTs()));
    }

    synchronized Cut getLatestCut() {
        return latestCut;
    }

    synchronized long getLogTruncatedTs() {
        return truncatedTs;
    }

    synchronized List<LogShard> getLogShards() {
        return List.copyOf(shards);
    }
}
