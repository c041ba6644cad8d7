package io.tidemark.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.proto.Cut;
import io.tidemark.log.proto.EntryPage;
import io.tidemark.log.proto.StreamRequest;
import io.tidemark.testsupport.FakeController;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A scanner of many shards with one leader. All times are virtual. */
class MemberHealthTest implements ConsumerEnvironment {
    private static final int SHARD_COUNT = 64;
    private static final long CUT_INTERVAL_MS = 50;
    private static final String LEADER = "leader";
    private static final List<String> MEMBERS = List.of(LEADER, "b", "c");

    private final FakeController controller = FakeController.createWithShards(SHARD_COUNT, MEMBERS);
    private final CutHistory history = new CutHistory(controller);
    private final LogScanner scanner =
            new LogScanner(controller, history, this, new RecordFilter.ByCollection(1), history.getLatestTs());
    private final Map<String, Long> pageDelaysMs = new HashMap<>();
    private final Map<Integer, String> latestSenders = new HashMap<>();
    private int activeShardCount = SHARD_COUNT;
    private long nowMs;
    private long cutCount;
    private int streamCount;

    @BeforeEach
    void followLeader() throws InterruptedException {
        followCuts(1_000);
        assertThat(latestSenders.values()).containsOnly(LEADER);
        streamCount = 0;
    }

    @Test
    void silentNodeCausesOneTimeoutForAllShards() throws InterruptedException {
        pageDelaysMs.put(LEADER, Long.MAX_VALUE);
        assertThat(followCuts(30_000)).isLessThan(600);

        pageDelaysMs.clear();
        followCuts(3_000);
        assertThat(latestSenders.values()).containsOnly(LEADER);
    }

    @ParameterizedTest
    @CsvSource({"1, 150", "64, 2"})
    void scannerLeavesNodeThatIsSlowerThanTheCuts(int shardCount, long pageDelayMs) throws InterruptedException {
        activeShardCount = shardCount;
        pageDelaysMs.put(LEADER, pageDelayMs);
        assertThat(followCuts(30_000)).isLessThan(1_000);

        pageDelaysMs.clear();
        followCuts(11_000);
        assertThat(latestSenders.values()).containsOnly(LEADER);
    }

    @Test
    void scannerKeepsNodeThatIsBarelyFasterThanTheCuts() throws InterruptedException {
        activeShardCount = 1;
        pageDelaysMs.put(LEADER, CUT_INTERVAL_MS - 1);
        followCuts(30_000);
        assertThat(streamCount).isZero();
    }

    @Test
    void equallySlowNodesAreEachLeftAtMostOnceInTenSeconds() throws InterruptedException {
        activeShardCount = 1;
        MEMBERS.forEach(member -> pageDelaysMs.put(member, 150L));
        followCuts(30_000);
        assertThat((long) streamCount).isLessThanOrEqualTo(MEMBERS.size() * Math.ceilDiv(nowMs, 10_000));
    }

    /** Returns the longest time in milliseconds from a cut to the end of its scan. */
    private long followCuts(long durationMs) throws InterruptedException {
        long maxLagMs = 0;
        long endMs = nowMs + durationMs;
        while (nowMs < endMs) {
            long oldestCutMs = cutCount * CUT_INTERVAL_MS;
            nowMs = Math.max(nowMs, oldestCutMs);
            while (cutCount * CUT_INTERVAL_MS <= nowMs) {
                addCut();
            }
            while (scanner.getPositionTs() < history.getLatestTs()) {
                var _ = scanner.scanCuts((_, _) -> true);
            }
            maxLagMs = Math.max(maxLagMs, nowMs - oldestCutMs);
        }
        return maxLagMs;
    }

    private void addCut() {
        long ts = history.getLatestTs();
        Cut.Builder cut = Cut.newBuilder().setPreviousTs(ts);
        for (int shardId = 0; shardId < activeShardCount; shardId++) {
            cut.addRangesBuilder()
                    .setShardId(shardId)
                    .setAfterIndex(cutCount - 1)
                    .setLastIndex(cutCount)
                    .setFirstSequence(cutCount)
                    .setRecordCount(1)
                    .setFirstCommitTs(++ts);
        }
        history.addCut(cut.setTs(ts).build());
        cutCount++;
    }

    @Override
    public PageStream openStream(String member, StreamRequest request) {
        boolean isProbe = request.getAfterIndex() == Long.MAX_VALUE;
        streamCount += isProbe ? 0 : 1;
        return new PageStream() {
            private long index = request.getAfterIndex();

            @Override
            public Event pollEvent(long timeoutMs) {
                long delayMs = pageDelaysMs.getOrDefault(member, 0L);
                sleepMillis(Math.min(delayMs, timeoutMs));
                if (delayMs == Long.MAX_VALUE) {
                    return null;
                }
                EntryPage.Builder page = EntryPage.newBuilder().setPreferredMember(LEADER);
                if (!isProbe) {
                    index++;
                    page.addEntriesBuilder()
                            .setIndex(index)
                            .setFirstSequence(index)
                            .setRecordCount(1);
                    latestSenders.put(request.getShardId(), member);
                }
                return new Event.Page(page.setThroughIndex(index).build());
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
        return TimeUnit.MILLISECONDS.toNanos(nowMs);
    }

    @Override
    public void sleepMillis(long durationMs) {
        nowMs += durationMs;
    }

    @Override
    public int chooseMemberIndex(int memberCount) {
        return 0;
    }
}
