package io.tidemark.query.route;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import io.tidemark.api.proto.Assignment;
import io.tidemark.api.proto.ExchangeResponse;
import io.tidemark.api.proto.Lane;
import io.tidemark.api.proto.NodeInfo;
import io.tidemark.api.proto.NodeReport;
import io.tidemark.api.proto.PartitionProgress;
import io.tidemark.api.proto.ReaderProgress;
import io.tidemark.query.Scheduler;
import io.tidemark.query.batch.BatchScope;
import io.tidemark.query.batch.QueryBatch;
import io.tidemark.query.stream.Link;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ReaderPoolTest {
    private static final long LATEST_TS = 60_000_000;
    private static final List<Assignment> ASSIGNMENTS = Stream.of("a", "b")
            .map(name -> Assignment.newBuilder()
                    .setNode(NodeInfo.newBuilder().setName(name))
                    .setRole("keyword-reader")
                    .addPartitions(0)
                    .build())
            .toList();

    private long nowNanos = 1;
    private ReaderPool pool;

    @BeforeEach
    void connectTwoReplicas() {
        Scheduler clock = Reflection.newProxy(
                Scheduler.class, (_, method, _) -> method.getName().equals("readNanos") ? nowNanos : new Random(1));
        pool = new ReaderPool(1, (_, _, _) -> Reflection.newProxy(Link.class, (_, _, _) -> null), clock);
        pool.refreshConnections(ASSIGNMENTS);
    }

    @Test
    void fullDeltaRefusesWritesUnlessACurrentReplicaHasRoom() {
        sendProgress(0, LATEST_TS, true);
        assertThat(isOverloaded()).isTrue();
        sendProgress(1, LATEST_TS / 2, false);
        assertThat(isOverloaded()).isTrue();
        sendProgress(1, LATEST_TS, false);
        assertThat(isOverloaded()).isFalse();
    }

    @Test
    void silentReplicaRefusesNoWriteAndIsReportedAsUnreachable() {
        sendProgress(0, LATEST_TS, true);
        sendProgress(1, LATEST_TS, true);
        assertThat(isOverloaded()).isTrue();
        nowNanos += 1_000_000_000;
        sendProgress(1, LATEST_TS, false);
        assertThat(isOverloaded()).isFalse();

        NodeReport.Builder report = NodeReport.newBuilder();
        pool.fillReport(report);
        assertThat(report.build())
                .isEqualTo(NodeReport.newBuilder()
                        .addReachableReaders("b")
                        .setUnreachableReaderCount(1)
                        .build());
    }

    @Test
    void readerInItsLaneWarmUpIsOnlyALastResort() {
        for (int readerIndex = 0; readerIndex < 2; readerIndex++) {
            sendProgress(readerIndex, createProgress(LATEST_TS).setIsLaneWarmingUp(true));
        }
        sendProgress(1, createProgress(LATEST_TS - 1));
        assertThat(pool.hasLaneWarmUp()).isTrue();
        assertThat(chooseReader()).isEqualTo("reader b");

        nowNanos += 1_000_000_000;
        assertThat(pool.hasLaneWarmUp()).isFalse();
        sendProgress(0, createProgress(LATEST_TS).setIsLaneWarmingUp(true));
        assertThat(chooseReader()).isEqualTo("reader a");
    }

    @Test
    void replicasShareAPartitionsQueriesOnlyWhenOneWouldLackCores() {
        sendProgress(0, createProgress(LATEST_TS));
        sendProgress(1, createProgress(LATEST_TS));
        pool.refreshConnections(ASSIGNMENTS);
        String primaryName = chooseReader();
        int primaryIndex = primaryName.equals("reader a") ? 0 : 1;
        ReaderPeer primary = pool.getReaders().get(primaryIndex);
        primary.markOpen();
        BatchScope scope = new BatchScope(Lane.KEYWORD, 1, LATEST_TS, new BitSet());
        var _ = primary.queueBatch(new QueryBatch(scope, 200, ByteString.EMPTY), 1_000, _ -> {});

        sendProgress(primaryIndex, createProgress(LATEST_TS - 40_000).setCpuPercent(50));
        assertThat(chooseReader()).isEqualTo(primaryName);
        sendProgress(primaryIndex, createProgress(LATEST_TS).setCpuPercent(70));
        assertThat(chooseReader()).isNotEqualTo(primaryName);
    }

    private String chooseReader() {
        BatchScope scope = new BatchScope(Lane.KEYWORD, 1, LATEST_TS, BitSet.valueOf(new long[] {1}));
        return new ReplicaChooser(pool, scope, nowNanos)
                .chooseRoutes(_ -> true)
                .getFirst()
                .target()
                .toString();
    }

    private boolean isOverloaded() {
        return pool.getReplicas(Lane.KEYWORD, 0).isOverloaded(nowNanos);
    }

    private void sendProgress(int readerIndex, long appliedTs, boolean isDeltaFull) {
        sendProgress(
                readerIndex,
                createProgress(appliedTs).addAllOverloadedPartitions(isDeltaFull ? List.of(0) : List.of()));
    }

    private ReaderProgress.Builder createProgress(long appliedTs) {
        return ReaderProgress.newBuilder()
                .setVersion(++nowNanos)
                .addPartitions(PartitionProgress.newBuilder()
                        .setLane(Lane.KEYWORD)
                        .addPartitions(0)
                        .setAppliedTs(appliedTs));
    }

    private void sendProgress(int readerIndex, ReaderProgress.Builder progress) {
        pool.getReaders()
                .get(readerIndex)
                .receiveMessage(
                        ExchangeResponse.newBuilder().setProgress(progress).build());
    }
}
