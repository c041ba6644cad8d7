package io.tidemark.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class EntryReaderTest {
    private static final int ENTRY_BYTES = 512 << 10;
    private static final int ENTRY_COUNT = 5 * RaftMember.LOG_SEGMENT_BYTES / ENTRY_BYTES;

    @TempDir
    Path directory;

    @Test
    void readLoadsAndVerifiesOnlyItsEntry() throws Exception {
        try (RaftGroupFixture group = new RaftGroupFixture(directory)) {
            RaftGroupFixture.Node node = group.nodes[0];
            List<Long> indexes = new ArrayList<>();
            for (int count = 0; count < ENTRY_COUNT; count++) {
                String value = "value-" + count;
                group.appendValue(value + " ".repeat(ENTRY_BYTES));
                RaftGroupFixture.AWAIT.until(() -> node.state().values.contains(value));
                indexes.add(node.state().index);
            }
            var threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
            for (int count = 0; count < ENTRY_COUNT; count++) {
                long startBytes = threads.getCurrentThreadAllocatedBytes();
                var command = node.member().readCommand(indexes.get(count));
                assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes)
                        .isLessThan(10L * ENTRY_BYTES);
                assertThat(command.toStringUtf8().stripTrailing()).isEqualTo("value-" + count);
            }

            Path segment = group.listFiles(0, "log_.*").stream()
                    .map(StoredSegment::parsePath)
                    .filter(stored -> !stored.isOpen() && stored.endIndex() >= indexes.getFirst())
                    .min(Comparator.comparingLong(StoredSegment::endIndex))
                    .orElseThrow()
                    .path();
            try (RandomAccessFile file = new RandomAccessFile(segment.toFile(), "rw")) {
                file.seek(ENTRY_BYTES / 2);
                file.write('x');
            }
            assertThatThrownBy(() -> node.member().readCommand(indexes.getFirst()))
                    .isInstanceOf(IOException.class)
                    .hasMessageContaining("checksum");
        }
    }

    @Test
    void largeEntriesLeaveTheHeapAndStillReachAFollower() throws Exception {
        int entryBytes = 16 << 20;
        try (RaftGroupFixture group = new RaftGroupFixture(directory)) {
            List<String> values = new ArrayList<>();
            group.checkReplication(values);
            group.waitForLiveMembers();
            int follower = (group.waitForLeader() + 1) % 3;
            group.stopNode(follower);
            long maxHeapBytes = measureHeapBytes() + 2L * entryBytes;
            for (int count = 0; count < 3; count++) {
                values.add("large-" + count);
                group.appendValue(values.getLast() + " ".repeat(entryBytes));
            }
            group.startNode(follower);
            group.checkReplication(values);
            RaftGroupFixture.AWAIT
                    .alias("a heap without the entries")
                    .until(EntryReaderTest::measureHeapBytes, heapBytes -> heapBytes < maxHeapBytes);
            assertThat(group.failures).isEmpty();
        }
    }

    private static long measureHeapBytes() {
        System.gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }
}
