package io.tidemark.log;

import com.google.protobuf.ByteString;
import io.grpc.StatusRuntimeException;
import io.tidemark.api.proto.Cut;
import io.tidemark.api.proto.LogShard;
import io.tidemark.api.proto.ShardRange;
import io.tidemark.api.proto.WriteRecord;
import io.tidemark.log.proto.Batch;
import io.tidemark.log.proto.BatchId;
import io.tidemark.log.proto.EntryPage;
import io.tidemark.log.proto.StreamRequest;
import io.tidemark.testsupport.FakeController;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * Two shards of three real {@link ShardMember}s and a sequencer, on the consumer's thread and a virtual clock. The
 * cluster takes seeded random steps whenever the consumer waits, so faults also fall in the middle of a scan.
 */
final class SimulatedShards implements ConsumerEnvironment {
    static final int PARTITION_COUNT = 4;
    static final int COLLECTION_COUNT = 3;
    private static final List<String> MEMBERS = List.of("a", "b", "c");
    private static final int STEP_MS = 100;

    final FakeController controller = FakeController.createWithShards(2, MEMBERS);
    final CutHistory history = new CutHistory(controller);
    /** The records that are not void, by commit timestamp; derived without the code under test. */
    final NavigableMap<Long, WriteRecord> commits = new TreeMap<>();

    boolean hasFaults = true;
    int voidRecordCount;

    private final Random random;
    private final List<Shard> shards = new ArrayList<>();
    private long nowMs;
    private int batchCount;

    /** A duplicate has no {@code records}. */
    private record LogEntry(Batch batch, List<WriteRecord> records) {}

    private enum Health {
        HEALTHY,
        PAUSED,
        DEAD
    }

    SimulatedShards(Random random) {
        this.random = random;
        controller.addCutListener(history::addCut);
        controller.setSubscriberCount(random.nextInt(2 * ShardMember.MAX_LEADER_SUBSCRIBER_COUNT));
        controller.getLogShards().forEach(shard -> shards.add(new Shard(shard)));
    }

    void runStep() {
        nowMs += STEP_MS;
        Shard shard = shards.get(random.nextInt(shards.size()));
        Member member = shard.members.get(random.nextInt(MEMBERS.size()));
        if (!hasFaults) {
            shards.stream().flatMap(each -> each.members.stream()).forEach(each -> {
                each.health = Health.HEALTHY;
                each.applyEntries();
            });
            commitCut(true);
            return;
        }
        switch (random.nextInt(16)) {
            case 0, 1, 2, 3 -> shard.appendBatch();
            case 4 -> IntStream.range(0, random.nextInt(10) == 0 ? 40 : 2).forEach(_ -> shard.appendBatch());
            case 5 -> shard.appendDuplicate();
            case 6, 7, 8 -> commitCut(random.nextInt(4) > 0);
            case 9 -> shard.leader = MEMBERS.get(random.nextInt(MEMBERS.size()));
            case 10 -> member.health = Health.values()[random.nextInt(Health.values().length)];
            case 11 -> member.health = Health.HEALTHY;
            case 12 -> member.restartWithEmptyDisk();
            case 13 -> runRareStep();
            default -> shard.members.forEach(Member::applyEntries);
        }
        shards.forEach(each -> each.members.get(MEMBERS.indexOf(each.leader)).applyEntries());
    }

    private void runRareStep() {
        long collectionId = random.nextLong(1, COLLECTION_COUNT + 1);
        switch (random.nextInt(8)) {
            case 0 -> {
                controller.truncateLog(controller.getLatestCut().getTs());
                shards.stream().flatMap(shard -> shard.members.stream()).forEach(Member::compactLog);
            }
            case 1 -> {
                if (controller.getDroppedTs(collectionId) == 0) {
                    controller.markCollectionDropped(collectionId);
                }
            }
            default -> {}
        }
    }

    private void commitCut(boolean isDelivered) {
        shards.stream().flatMap(shard -> shard.members.stream()).forEach(member -> {
            member.state.reportPosition();
            member.state.checkProgress();
        });
        controller.commitCut(random.nextLong(1, 21), isDelivered);
        Cut cut = controller.getLatestCut();
        for (ShardRange range : cut.getRangesList()) {
            long commitTs = range.getFirstCommitTs();
            List<LogEntry> log = shards.get(range.getShardId()).log;
            for (LogEntry entry : log.subList((int) range.getAfterIndex() + 1, (int) range.getLastIndex() + 1)) {
                for (WriteRecord record : entry.records()) {
                    if (commitTs <= entry.batch().getCommitDeadlineTs()
                            && controller.getDroppedTs(record.getCollectionId()) == 0) {
                        commits.put(commitTs, record);
                    } else {
                        voidRecordCount++;
                    }
                    commitTs++;
                }
            }
        }
    }

    @Override
    public PageStream openStream(String member, StreamRequest request) {
        return new Stream(shards.get(request.getShardId()).members.get(MEMBERS.indexOf(member)), request);
    }

    @Override
    public long readNanos() {
        return TimeUnit.MILLISECONDS.toNanos(nowMs);
    }

    @Override
    public void sleepMillis(long durationMs) {
        for (long endMs = nowMs + durationMs; nowMs < endMs; ) {
            runStep();
        }
    }

    @Override
    public int chooseMemberIndex(int memberCount) {
        return random.nextInt(memberCount);
    }

    private final class Shard {
        final LogShard description;
        final List<LogEntry> log = new ArrayList<>();
        final List<Member> members = new ArrayList<>();
        String leader = MEMBERS.getFirst();

        Shard(LogShard description) {
            this.description = description;
            MEMBERS.forEach(_ -> members.add(new Member(this)));
        }

        void appendBatch() {
            batchCount++;
            List<WriteRecord> records = IntStream.range(0, 1 + random.nextInt(3))
                    .mapToObj(index -> TestRecords.buildRecord(
                            1 + random.nextInt(COLLECTION_COUNT),
                            batchCount + "-" + index,
                            0,
                            random.ints(random.nextInt(3), 0, PARTITION_COUNT).toArray()))
                    .toList();
            // A close deadline can fall between two records of the batch.
            long deadlineTs = controller.getLatestCut().getTs() + random.nextInt(random.nextBoolean() ? 30 : 100_000);
            BatchId id = BatchId.newBuilder().setNumber(batchCount).build();
            log.add(new LogEntry(LogFormat.buildBatch(id, deadlineTs, records), records));
        }

        void appendDuplicate() {
            if (!log.isEmpty()) {
                log.add(new LogEntry(log.get(random.nextInt(log.size())).batch(), List.of()));
            }
        }
    }

    private final class Member implements FixedGroupMember {
        final Shard shard;
        ShardMember state;
        Health health = Health.HEALTHY;
        int appliedCount;

        Member(Shard shard) {
            this.shard = shard;
            restartWithEmptyDisk();
        }

        void restartWithEmptyDisk() {
            appliedCount = 0;
            try {
                state = ShardMember.start(shard.description, (_, _) -> this, controller);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        void applyEntries() {
            for (; health == Health.HEALTHY && appliedCount < shard.log.size(); appliedCount++) {
                state.applyEntry(1, appliedCount, readCommand(appliedCount));
            }
        }

        void compactLog() {
            try {
                state.compactLog(LogFormat.getShard(controller, shard.description.getId()));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        @Override
        public long purgeLog() {
            return 0;
        }

        @Override
        public void deleteQuarantinedFiles() {}

        @Override
        public void compactLog(long term, long index, ByteString snapshot) {}

        @Override
        public CompletableFuture<ByteString> proposeEntry(ByteString command) {
            throw new UnsupportedOperationException();
        }

        @Override
        public boolean isLeader() {
            return false;
        }

        @Override
        public String findLeader() {
            return shard.leader;
        }

        @Override
        public void announceCommitIndex() {}

        @Override
        public ByteString readCommand(long index) {
            return shard.log.get((int) index).batch().toByteString();
        }

        @Override
        public void close() {}
    }

    /** Follows the protocol of {@link EntryPublisher}, which needs threads. */
    private final class Stream implements PageStream {
        private final Member member;
        private final ShardMember process;
        private final StreamRequest request;
        private final Queue<Event> events = new ArrayDeque<>();
        private long position;
        private boolean isFirstPage = true;
        private boolean isEnded;

        Stream(Member member, StreamRequest request) {
            this.member = member;
            this.process = member.state;
            this.request = request;
            this.position = request.getAfterIndex();
        }

        @Override
        public Event pollEvent(long timeoutMs) {
            long endMs = nowMs + timeoutMs;
            pushPage();
            while (nowMs < endMs && (events.isEmpty() || random.nextInt(4) == 0)) {
                runStep();
                pushPage();
            }
            return events.poll();
        }

        private void pushPage() {
            if (isEnded || member.health == Health.PAUSED) {
                return;
            }
            try {
                if (member.health == Health.DEAD || member.state != process) {
                    throw new IOException("The connection was reset");
                }
                EntryPage page = process.readPage(position, RecordFilter.fromRequest(request));
                boolean hasProgress = page.getThroughIndex() > position;
                if (hasProgress || isFirstPage) {
                    events.add(new Event.Page(page));
                }
                isFirstPage = false;
                position = page.getThroughIndex();
                if (hasProgress && request.getIsSinglePage()) {
                    isEnded = events.add(new Event.End());
                }
            } catch (IOException | StatusRuntimeException e) {
                isEnded = events.add(new Event.Failure(e));
            }
        }

        @Override
        public boolean hasEvent() {
            return !events.isEmpty();
        }

        @Override
        public void cancelCall() {}
    }
}
