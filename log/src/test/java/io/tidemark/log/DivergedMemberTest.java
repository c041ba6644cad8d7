package io.tidemark.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.TidemarkException;
import io.tidemark.api.proto.ShardRange;
import io.tidemark.api.proto.WriteRecord;
import io.tidemark.log.proto.AppendReply;
import io.tidemark.log.proto.AppendRequest;
import io.tidemark.log.proto.BatchId;
import io.tidemark.log.proto.StreamRequest;
import io.tidemark.testsupport.FakeController;
import java.io.IOException;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One of two members has applied another first entry than the one that the cut describes. */
class DivergedMemberTest implements ConsumerEnvironment {
    private static final List<String> ADDRESSES = List.of("diverged", "valid");

    private final FakeController controller = FakeController.createWithShards(1, ADDRESSES);
    private final CutHistory history = new CutHistory(controller);
    private final Map<String, ShardMember> members = new HashMap<>();

    @BeforeEach
    void startMembers() throws IOException {
        controller.addCutListener(history::addCut);
        for (String address : ADDRESSES) {
            FakeRaft raft = new FakeRaft();
            raft.setLeader(address, null);
            members.put(
                    address,
                    ShardMember.start(controller.getLogShards().getFirst(), raft.getHost(address), controller));
        }
        members.get("diverged").setReportCondition(() -> false);
    }

    @AfterEach
    void stopMembers() throws IOException {
        for (ShardMember member : members.values()) {
            member.close();
        }
    }

    @ParameterizedTest
    @CsvSource({"1, 1, false", "3, 1, false", "1, 2, false", "1, 1, true", "3, 1, true"})
    void consumerRefusesEntriesThatDoNotMatchTheCut(
            int staleRecordCount, long staleCollectionId, boolean startsAfterStaleEntry) throws InterruptedException {
        WriteRecord first = TestRecords.buildRecord(1, "first", 0, 0);
        WriteRecord second = TestRecords.buildRecord(1, "second", 0, 0);
        appendBatch("valid", 1, first, 2);
        appendBatch("diverged", 1, TestRecords.buildRecord(staleCollectionId, "stale", 0, 0), staleRecordCount);
        appendBatch("diverged", 2, second, 1);
        long firstTs = commitRange().getFirstCommitTs();
        appendBatch("valid", 2, second, 1);
        long secondTs = commitRange().getFirstCommitTs();

        Map<Long, WriteRecord> commits = new HashMap<>();
        LogScanner.RecordSink sink = (commitTs, record) -> commits.put(commitTs, record) == null;
        long afterTs = startsAfterStaleEntry ? firstTs + 1 : firstTs - 1;
        try (LogScanner scanner =
                new LogScanner(controller, history, this, new RecordFilter.ByCollection(1), afterTs)) {
            TidemarkException failure = scanner.scanCuts(sink);
            assertThat(commits).isEmpty();
            assertThat(failure).hasMessageContaining("from diverged").hasMessageContaining("does not match the cut");
            assertThat(scanner.scanCuts(sink)).isNull();
        }
        assertThat(commits)
                .isEqualTo(
                        startsAfterStaleEntry
                                ? Map.of(secondTs, second)
                                : Map.of(firstTs, first, firstTs + 1, first, secondTs, second));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 5})
    void divergedMemberAcknowledgesAndReportsWithTheNumberingOfTheCuts(int staleRecordCount) {
        WriteRecord record = TestRecords.buildRecord(1, "id", 0, 0);
        appendBatch("valid", 1, record, 2);
        appendBatch("diverged", 1, record, staleRecordCount);
        commitRange();

        members.get("diverged").setReportCondition(() -> true);
        assertThat(appendBatch("diverged", 2, record, 3).getFirstSequence()).isEqualTo(2);
        assertThat(commitRange()).returns(2L, ShardRange::getFirstSequence).returns(3L, ShardRange::getRecordCount);
    }

    private AppendReply appendBatch(String address, long batchNumber, WriteRecord record, int recordCount) {
        BatchId id = BatchId.newBuilder().setNumber(batchNumber).build();
        long deadlineTs = controller.getLatestCut().getTs() + 1_000_000;
        return members.get(address)
                .appendBatch(AppendRequest.newBuilder()
                        .setBatch(LogFormat.buildBatch(id, deadlineTs, Collections.nCopies(recordCount, record)))
                        .build())
                .join();
    }

    private ShardRange commitRange() {
        controller.commitCut(100, true);
        return controller.getLatestCut().getRanges(0);
    }

    @Override
    public PageStream openStream(String address, StreamRequest request) {
        return new PageStream() {
            @Override
            public Event pollEvent(long timeoutMs) {
                try {
                    return new Event.Page(
                            members.get(address).readPage(request.getAfterIndex(), RecordFilter.fromRequest(request)));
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
    public void sleepMillis(long durationMs) {}

    @Override
    public int chooseMemberIndex(int memberCount) {
        return ADDRESSES.indexOf("diverged");
    }
}
