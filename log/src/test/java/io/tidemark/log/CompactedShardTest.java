package io.tidemark.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Status;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.log.CompactedLogException;
import io.tidemark.api.log.LogClient;
import io.tidemark.api.log.Mutation;
import io.tidemark.log.proto.AppendRequest;
import io.tidemark.log.proto.BatchId;
import io.tidemark.log.proto.StreamRequest;
import io.tidemark.testsupport.FakeController;
import io.tidemark.testsupport.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.awaitility.core.ConditionFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The controllers retain a record that members of its shard have compacted. */
class CompactedShardTest implements ConsumerEnvironment, LogClient.LogConsumer {
    private static final ConditionFactory AWAIT = Polling.createPoller(Duration.ofSeconds(30), Duration.ofMillis(10));

    private final FakeController controller = FakeController.createWithShards(1, List.of("first", "second", "third"));
    private final CutHistory history = new CutHistory(controller);
    private final Map<String, Status> failuresByAddress = new ConcurrentHashMap<>();
    private final AtomicInteger streamCount = new AtomicInteger();
    private final Queue<CompactedLogException> compactions = new ConcurrentLinkedQueue<>();
    private final Queue<Mutation> mutations = new ConcurrentLinkedQueue<>();
    private ShardMember member;

    @BeforeEach
    void commitRecord() throws IOException {
        controller.addCutListener(history::addCut);
        FakeRaft raft = new FakeRaft();
        raft.setLeader("first", null);
        member = ShardMember.start(controller.getLogShards().getFirst(), raft.getHost("first"), controller);
        var _ = member.appendBatch(AppendRequest.newBuilder()
                        .setBatch(LogFormat.buildBatch(
                                BatchId.newBuilder().setNumber(1).build(),
                                controller.getLatestCut().getTs() + 1_000_000,
                                List.of(TestRecords.buildRecord(1, "id", 0, 0))))
                        .build())
                .join();
        controller.commitCut(100, true);
    }

    @AfterEach
    void stopMember() throws IOException {
        member.close();
    }

    @Test
    void notifiesTheConsumerOnlyIfAllMembersHaveCompactedTheRecord() {
        long commitTs = controller.getLatestCut().getRanges(0).getFirstCommitTs();
        failuresByAddress.putAll(
                Map.of("first", Status.OUT_OF_RANGE, "second", Status.OUT_OF_RANGE, "third", Status.UNAVAILABLE));
        LogScanner scanner = new LogScanner(controller, history, this, new RecordFilter.ByCollection(1), commitTs - 1);
        try (LogSubscription subscription = new LogSubscription(scanner, history, this, _ -> {})) {
            subscription.startThread();
            AWAIT.until(() -> streamCount.get() > 9);
            assertThat(compactions).as("compactions while a member is down").isEmpty();

            failuresByAddress.put("third", Status.OUT_OF_RANGE);
            AWAIT.until(() -> !compactions.isEmpty());
            assertThat(compactions.element().getFirstCommitTs()).isEqualTo(commitTs);

            failuresByAddress.remove("third");
            AWAIT.until(() -> !mutations.isEmpty());
            assertThat(mutations).extracting(Mutation::commitTs).containsOnly(commitTs);
        }
    }

    @Override
    public void applyMutations(List<Mutation> batch, long throughTs) {
        mutations.addAll(batch);
    }

    @Override
    public void handleCompaction(CompactedLogException compaction) {
        compactions.add(compaction);
    }

    @Override
    public void handleFailure(TidemarkException failure) {}

    @Override
    public PageStream openStream(String address, StreamRequest request) {
        streamCount.incrementAndGet();
        return new PageStream() {
            @Override
            public Event pollEvent(long timeoutMs) {
                Status status = failuresByAddress.get(address);
                try {
                    return status != null
                            ? new Event.Failure(status.asRuntimeException())
                            : new Event.Page(
                                    member.readPage(request.getAfterIndex(), RecordFilter.fromRequest(request)));
                } catch (IOException failure) {
                    return new Event.Failure(failure);
                }
            }

            @Override
            public boolean hasEvent() {
                return false;
            }

            @Override
            public void cancelCall() {}
        };
    }

    @Override
    public long readNanos() {
        return 0;
    }

    @Override
    public void sleepMillis(long durationMs) throws InterruptedException {
        Thread.sleep(durationMs);
    }

    @Override
    public int chooseMemberIndex(int memberCount) {
        return 0;
    }
}
