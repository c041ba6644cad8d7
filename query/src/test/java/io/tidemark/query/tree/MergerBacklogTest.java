package io.tidemark.query.tree;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tidemark.api.proto.ExchangeRequest;
import io.tidemark.api.proto.ExchangeResponse;
import io.tidemark.api.proto.Lane;
import io.tidemark.api.proto.ReaderRequest;
import io.tidemark.api.proto.ReaderResponse;
import io.tidemark.query.Deadline;
import io.tidemark.query.batch.BatchScope;
import io.tidemark.query.batch.QueryBatch;
import io.tidemark.query.stream.InboundStream;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MergerBacklogTest {
    private static final int QUERY_COUNT = 100;

    @Test
    void mergerBoundsTheResultsThatARootHasNotRead() {
        SimulatedCluster cluster = new SimulatedCluster(1);
        ByteString candidates = ByteString.copyFrom(new byte[1 << 20]);
        cluster.listReaders().forEach(reader -> reader.candidates = candidates);
        SimulatedBroker merger = cluster.listBrokers().getFirst();
        BlockedOutput output = new BlockedOutput();
        InboundStream stream = merger.acceptStream("root", output);
        QueryBatch batch = QueryBatch.encodeQueries(
                new BatchScope(Lane.KEYWORD, 1, merger.selectSnapshot(), BitSet.valueOf(new long[] {1})),
                Collections.nCopies(QUERY_COUNT, ReaderRequest.getDefaultInstance()));

        stream.receiveMessage(
                ExchangeRequest.newBuilder()
                        .addBatches(batch.toRequest(1, 1_000))
                        .build(),
                merger.readNanos());
        cluster.clock.advanceTime(500);
        output.isReady = true;
        stream.flushMessages();

        assertThat(output.results.size()).isEqualTo(QUERY_COUNT);
        assertThat(output.results.stream().map(result -> result.getFailure().getCode()))
                .containsOnly("", "overloaded");
        assertThat(output.results.stream()
                        .mapToInt(ReaderResponse::getSerializedSize)
                        .sum())
                .isLessThan(18 << 20);
    }

    @Test
    void partialResultsBeyondTheQuotaNeedAPermit() {
        SimulatedCluster cluster = new SimulatedCluster(1);
        ByteString candidates = ByteString.copyFrom(new byte[10_000]);
        cluster.listReaders().forEach(reader -> reader.candidates = candidates);
        SimulatedBroker merger = cluster.listBrokers().getFirst();
        merger.maxResultBytes = 15_000;
        BlockedOutput output = new BlockedOutput();
        output.isReady = true;
        BitSet partitions = new BitSet();
        partitions.set(0, SimulatedCluster.PARTITION_COUNT);
        QueryBatch batch = QueryBatch.encodeQueries(
                new BatchScope(Lane.KEYWORD, 1, merger.selectSnapshot(), partitions),
                List.of(
                        ReaderRequest.getDefaultInstance(),
                        ReaderRequest.newBuilder().setHasMemoryPermit(true).build()));

        merger.acceptStream("root", output)
                .receiveMessage(
                        ExchangeRequest.newBuilder()
                                .addBatches(batch.toRequest(1, 1_000))
                                .build(),
                        merger.readNanos());
        cluster.clock.advanceTime(500);

        assertThat(output.results.stream().map(result -> result.getFailure().getCode()))
                .containsExactly("payload_too_large", "");
        assertThat(merger.resultBytes).isZero();
    }

    @Test
    void rootCountsResultsUntilTheirReadReleasesThem() {
        SimulatedCluster cluster = new SimulatedCluster(1);
        ByteString candidates = ByteString.copyFrom(new byte[10_000]);
        cluster.listReaders().forEach(reader -> reader.candidates = candidates);
        SimulatedBroker root = cluster.listBrokers().getFirst();
        root.maxResultBytes = 15_000;
        List<String> failureCodes = new ArrayList<>();
        Consumer<ResultReservation> queryRunner = reservation -> {
            root.tree.submitQuery(new RootQuery(
                    new BatchScope(Lane.KEYWORD, 1, root.selectSnapshot(), BitSet.valueOf(new long[] {1})),
                    ReaderRequest.getDefaultInstance(),
                    new Deadline(root.readNanos(), 1_000),
                    reservation,
                    parts -> failureCodes.add(parts.getFirst().getFailure().getCode())));
            cluster.clock.advanceTime(200);
        };
        ResultReservation first = root.tree.createReservation(1);

        queryRunner.accept(first);
        queryRunner.accept(root.tree.createReservation(1));
        first.releaseBytes();
        queryRunner.accept(root.tree.createReservation(1));

        assertThat(failureCodes).containsExactly("", "payload_too_large", "");
    }

    @Test
    void rootCannotSuspendAPermitThatItsResultsNeed() {
        SimulatedBroker root = new SimulatedCluster(1).listBrokers().getFirst();
        ResultReservation suspended = root.tree.createReservation(1);
        ResultReservation exceeding = root.tree.createReservation(1);

        assertThat(suspended.trySuspendPermit()).isTrue();
        assertThat(suspended.tryExceedQuota()).hasMessageContaining("the broker's memory");
        assertThat(exceeding.tryExceedQuota()).isNull();
        assertThat(exceeding.trySuspendPermit()).isFalse();
    }

    @Test
    void quotaBoundsTheResultsOfManyRootsWithoutPermits() {
        assertThat(measureHeldBytes(/* hasPermit= */ false)).isLessThan(1 << 20);
    }

    /** The limit leaves room for two results beyond the quota, so that every read could still finish. */
    @Test
    void mergerBoundsTheResultsOfManyRootsWithPermits() {
        assertThat(measureHeldBytes(/* hasPermit= */ true))
                .as("the bytes that the merger holds")
                .isLessThan(3 << 20);
    }

    @ParameterizedTest
    @ValueSource(strings = {"delivery", "close", "deadline"})
    void mergePermitIsHeldUntilItsResultHasLeft(String event) {
        SimulatedCluster cluster = new SimulatedCluster(1);
        ByteString candidates = ByteString.copyFrom(new byte[1 << 20]);
        cluster.listReaders().forEach(reader -> reader.candidates = candidates);
        SimulatedBroker merger = cluster.listBrokers().getFirst();
        merger.maxResultBytes = 15_000;
        BlockedOutput output = new BlockedOutput();
        InboundStream stream = merger.acceptStream("root", output);
        QueryBatch batch = QueryBatch.encodeQueries(
                new BatchScope(Lane.KEYWORD, 1, merger.selectSnapshot(), BitSet.valueOf(new long[] {1})),
                List.of(ReaderRequest.newBuilder().setHasMemoryPermit(true).build()));
        stream.receiveMessage(
                ExchangeRequest.newBuilder()
                        .addBatches(batch.toRequest(1, 1_000))
                        .build(),
                merger.readNanos());
        cluster.clock.advanceTime(500);
        assertThat(merger.isMergePermitAcquired).isTrue();

        switch (event) {
            case "delivery" -> {
                output.isReady = true;
                stream.flushMessages();
            }
            case "close" -> stream.close();
            default -> cluster.clock.advanceTime(520);
        }

        assertThat(merger.isMergePermitAcquired).isFalse();
    }

    @Test
    void concurrentWideQueriesWithPermitsAllSucceed() {
        SimulatedCluster cluster = new SimulatedCluster(1);
        ByteString candidates = ByteString.copyFrom(new byte[10_000]);
        cluster.listReaders().forEach(reader -> reader.candidates = candidates);
        BitSet partitions = new BitSet();
        partitions.set(0, SimulatedCluster.PARTITION_COUNT);
        List<String> failures = new ArrayList<>();
        for (SimulatedBroker root : cluster.listBrokers()) {
            root.maxResultBytes = 15_000;
            root.tree.submitQuery(new RootQuery(
                    new BatchScope(Lane.KEYWORD, 1, root.selectSnapshot(), partitions),
                    ReaderRequest.newBuilder().setHasMemoryPermit(true).build(),
                    new Deadline(root.readNanos(), 5_000),
                    root.tree.createReservation(1),
                    parts -> failures.add(parts.getFirst().getFailure().getMessage())));
        }

        cluster.clock.advanceTime(5_100);

        assertThat(failures).hasSameSizeAs(cluster.listBrokers()).containsOnly("");
        assertThat(cluster.listBrokers()).noneMatch(broker -> broker.isMergePermitAcquired);
    }

    /** Returns the size of the results that a merger holds at once for 32 roots, each with one query for 1 MiB. */
    private static long measureHeldBytes(boolean hasPermit) {
        SimulatedCluster cluster = new SimulatedCluster(1);
        ByteString candidates = ByteString.copyFrom(new byte[1 << 20]);
        cluster.listReaders().forEach(reader -> reader.candidates = candidates);
        SimulatedBroker merger = cluster.listBrokers().getFirst();
        merger.maxResultBytes = 15_000;
        QueryBatch batch = QueryBatch.encodeQueries(
                new BatchScope(Lane.KEYWORD, 1, merger.selectSnapshot(), BitSet.valueOf(new long[] {1})),
                List.of(ReaderRequest.newBuilder().setHasMemoryPermit(hasPermit).build()));
        BlockedOutput output = new BlockedOutput();
        List<InboundStream> streams = new ArrayList<>();
        for (int index = 0; index < 32; index++) {
            InboundStream stream = merger.acceptStream("root-" + index, output);
            stream.receiveMessage(
                    ExchangeRequest.newBuilder()
                            .addBatches(batch.toRequest(1, 1_000))
                            .build(),
                    merger.readNanos());
            streams.add(stream);
        }
        cluster.clock.advanceTime(500);
        output.isReady = true;
        streams.forEach(InboundStream::flushMessages);

        assertThat(output.results.size()).isEqualTo(streams.size());
        return output.results.stream()
                .mapToLong(ReaderResponse::getSerializedSize)
                .sum();
    }

    private static final class BlockedOutput implements InboundStream.Output {
        final List<ReaderResponse> results = new ArrayList<>();
        boolean isReady;

        @Override
        public boolean isReady() {
            return isReady;
        }

        @Override
        public void sendMessage(ExchangeResponse message) {
            message.getResponsesList().forEach(response -> results.addAll(response.getResultsList()));
        }

        @Override
        public void close() {}
    }
}
