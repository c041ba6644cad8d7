package io.tidemark.query.tree;

import static io.tidemark.query.tree.SimulatedClock.toNanos;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.cluster.Role;
import io.tidemark.api.proto.Assignment;
import io.tidemark.api.proto.ExchangeRequest;
import io.tidemark.api.proto.ExchangeResponse;
import io.tidemark.api.proto.Lane;
import io.tidemark.api.proto.PartitionProgress;
import io.tidemark.api.proto.ReaderProgress;
import io.tidemark.api.proto.ReaderRequest;
import io.tidemark.api.proto.ReaderResponse;
import io.tidemark.api.proto.Statistics;
import io.tidemark.query.batch.BatchScope;
import io.tidemark.query.batch.QueryBatch;
import io.tidemark.query.merge.ResultMerger;
import io.tidemark.query.stream.InboundBatch;
import io.tidemark.query.stream.InboundStream;
import io.tidemark.query.stream.ProgressPacer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A reader with the real stream and progress pacing. Its answer is a checksum of the query, the snapshot and the partitions. */
final class SimulatedReader extends SimulatedProcess {
    private static final long CUT_INTERVAL_NANOS = toNanos(25);
    private static final long NANOS_PER_PARTITION_SEARCH = 20_000;

    final Assignment assignment;
    /** By broker name. */
    final Multiset<String> sentMessageCounts = HashMultiset.create();

    LongSummaryStatistics wideQueriesPerMessage = new LongSummaryStatistics();
    /** Counts each partition of each wide query. */
    long partitionSearchCount;

    final BitSet searchedPartitions = new BitSet();

    ByteString candidates = ByteString.EMPTY;
    long extraDelayNanos;
    int refusalPercent;

    @Nullable
    ErrorCode refusalCode;

    private final Lane lane;
    private final List<ReaderStream> streams = new ArrayList<>();
    private final ReaderProgress.Builder progress;
    private long appliedTs;
    private long busyUntilNanos;

    SimulatedReader(Assignment assignment, SimulatedClock clock) {
        super(assignment.getNode().getName(), clock);
        this.assignment = assignment;
        lane = assignment.getRole().equals(Role.KEYWORD_READER.getWireName()) ? Lane.KEYWORD : Lane.VECTOR;
        progress = ReaderProgress.newBuilder().setProcessId(clock.random.nextLong());
        repeatTask(this::applyCut, CUT_INTERVAL_NANOS);
    }

    /** The sum over disjoint scopes equals the checksum of their union. */
    static Statistics computeChecksum(BatchScope scope, ReaderRequest query) {
        long seed = Objects.hash(
                query.getMaxResponseBytes(), scope.snapshotTs(), scope.lane().getNumber());
        return Statistics.newBuilder()
                .setDocumentCount(scope.partitions().cardinality())
                .setTotalLength(scope.partitions().stream()
                        .mapToLong(partition -> new SplittableRandom((seed << 16) + partition).nextLong())
                        .sum())
                .build();
    }

    @Override
    InboundStream acceptStream(String callerName, InboundStream.Output output) {
        ReaderStream stream = new ReaderStream(callerName, output);
        streams.add(stream);
        applyCut();
        return stream;
    }

    private void applyCut() {
        appliedTs = TimeUnit.NANOSECONDS.toMicros(clock.readNanos());
        ReaderProgress latest = progress.setVersion(progress.getVersion() + 1)
                .clearPartitions()
                .addPartitions(PartitionProgress.newBuilder()
                        .setLane(lane)
                        .addAllPartitions(assignment.getPartitionsList())
                        .setAppliedTs(appliedTs))
                .build();
        streams.removeIf(InboundStream::isClosed);
        for (ReaderStream stream : streams) {
            stream.pacer.setProgress(latest);
            stream.sendDueProgress();
        }
    }

    private static boolean isWide(QueryBatch batch) {
        ReaderRequest query = batch.decodeQueries().getFirst();
        return !query.hasFetch() && !query.getIsProbe();
    }

    private void queueBatch(InboundBatch inbound) {
        QueryBatch batch = inbound.getBatch();
        List<ReaderRequest> queries = batch.decodeQueries();
        long searchCount =
                (long) batch.queryCount() * batch.scope().partitions().cardinality();
        if (isWide(batch)) {
            partitionSearchCount += searchCount;
            searchedPartitions.or(batch.scope().partitions());
        }
        busyUntilNanos = Math.max(busyUntilNanos, clock.readNanos()) + searchCount * NANOS_PER_PARTITION_SEARCH;
        runTaskLater(() -> answerBatch(inbound, queries), busyUntilNanos - clock.readNanos() + extraDelayNanos);
    }

    private void answerBatch(InboundBatch inbound, List<ReaderRequest> queries) {
        BatchScope scope = inbound.getBatch().scope();
        if (scope.lane() != lane || !scope.partitions().stream().allMatch(assignment.getPartitionsList()::contains)) {
            throw new AssertionError(name + " does not hold " + scope);
        }
        if (scope.snapshotTs() > appliedTs) {
            runTaskLater(() -> answerBatch(inbound, queries), toNanos(1));
            return;
        }
        for (int index = 0; index < queries.size(); index++) {
            inbound.addResult(
                    index,
                    refusalCode != null && clock.random.nextInt(100) < refusalPercent
                            ? ResultMerger.createFailure(new TidemarkException(refusalCode, "Injected refusal"))
                            : ReaderResponse.newBuilder()
                                    .setCandidates(candidates)
                                    .setStatistics(computeChecksum(scope, queries.get(index)))
                                    .build());
            if (clock.random.nextInt(8) == 0) {
                inbound.flushResults();
            }
        }
        inbound.flushResults();
    }

    private final class ReaderStream extends InboundStream {
        final ProgressPacer pacer = new ProgressPacer(clock.readNanos());
        private final String brokerName;

        ReaderStream(String brokerName, Output output) {
            super(output);
            this.brokerName = brokerName;
        }

        void sendDueProgress() {
            if (pacer.isMessageDue(clock.readNanos())) {
                sendState();
            }
        }

        @Override
        protected void acceptBatches(List<InboundBatch> batches, ExchangeRequest message) {
            batches.forEach(SimulatedReader.this::queueBatch);
            batches.stream()
                    .map(InboundBatch::getBatch)
                    .filter(SimulatedReader::isWide)
                    .mapToInt(QueryBatch::queryCount)
                    .reduce(Integer::sum)
                    .ifPresent(wideQueriesPerMessage);
            pacer.setDemand(message.getProgressIntervalMs(), message.getAwaitedTs());
            if (batches.isEmpty()) {
                sendDueProgress();
            }
        }

        @Override
        protected void fillMessage(ExchangeResponse.Builder message) {
            sentMessageCounts.add(brokerName);
            Optional.ofNullable(pacer.takeProgress(clock.readNanos())).ifPresent(message::setProgress);
        }
    }
}
