package io.tidemark.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.proto.LogShard;
import io.tidemark.api.proto.ShardRange;
import io.tidemark.log.proto.Entry;
import io.tidemark.log.proto.EntryPage;
import io.tidemark.log.proto.StreamRequest;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** All times are virtual. */
class ShardReaderTest {
    private static final String LEADER = "leader";
    private static final LogShard SHARD =
            LogShard.newBuilder().addAllMembers(List.of(LEADER, "b", "c")).build();

    private final Network network = new Network();
    private final ShardReader reader = new ShardReader(
            () -> SHARD, new RecordFilter.ByCollection(1), network, new MemberHealth(network::readNanos));
    private long nextIndex;

    @Test
    void unreachableLeaderDelaysTheReaderOnlyOnce() throws InterruptedException {
        assertThat(readEntries(200)).isNotEqualTo(LEADER);
        assertThat(network.timeoutCount).isEqualTo(1);

        network.isLeaderReachable = true;
        assertThat(readEntries(30)).isEqualTo(LEADER);
    }

    @Test
    void oneOfManyReadersReturnsToItsHomeMemberOnceThatHasCaughtUp() throws InterruptedException {
        network.preferredMember = "";
        assertThat(readEntries(200)).isNotEqualTo(LEADER);

        network.isLeaderReachable = true;
        assertThat(readEntries(100)).isNotEqualTo(LEADER);

        network.appliedIndex = Long.MAX_VALUE;
        assertThat(readEntries(30)).isEqualTo(LEADER);
        assertThat(network.timeoutCount).isEqualTo(1);
    }

    /** Reads ten entries a second, and returns the member that sent the last. */
    private String readEntries(int entryCount) throws InterruptedException {
        Entry entry = null;
        for (long endIndex = nextIndex + entryCount; nextIndex < endIndex; network.sleepMillis(100)) {
            try {
                entry = reader.takeEntry(ShardRange.newBuilder()
                        .setAfterIndex(nextIndex - 1)
                        .setLastIndex(nextIndex)
                        .setFirstSequence(nextIndex)
                        .setRecordCount(1)
                        .build());
                assertThat(entry.getIndex()).isEqualTo(nextIndex++);
            } catch (TidemarkException failure) {
                assertThat(failure).hasMessageContaining("from " + LEADER);
            }
        }
        return entry.getRecords().toStringUtf8();
    }

    private static final class Network implements ConsumerEnvironment {
        boolean isLeaderReachable;
        String preferredMember = LEADER;
        long appliedIndex;
        int timeoutCount;
        private long nowMs;

        @Override
        public PageStream openStream(String member, StreamRequest request) {
            return new PageStream() {
                private long index = request.getAfterIndex();

                @Override
                public Event pollEvent(long timeoutMs) {
                    if (member.equals(LEADER) && !isLeaderReachable) {
                        timeoutCount += Long.signum(timeoutMs);
                        sleepMillis(timeoutMs);
                        return null;
                    }
                    EntryPage.Builder page = EntryPage.newBuilder()
                            .setPreferredMember(preferredMember)
                            .setAppliedIndex(appliedIndex);
                    if (index < Long.MAX_VALUE) {
                        page.addEntriesBuilder()
                                .setIndex(++index)
                                .setFirstSequence(index)
                                .setRecordCount(1)
                                .setRecords(ByteString.copyFromUtf8(member));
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
}
