package io.tidemark.raft;

import static io.tidemark.raft.RaftGroupFixture.AWAIT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.node.LogShardCapacity;
import java.io.IOException;
import java.lang.management.BufferPoolMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The memory and the reports of a member that opens and replays its log. */
class MemberStartTest {
    private static final int ENTRY_BYTES = 400 << 10;
    private static final int ENTRY_COUNT = 500;
    /** Each of the three members caches up to four segments. */
    private static final long MAX_HEAP_GROWTH_BYTES = 140 << 20;

    private final List<String> values = new ArrayList<>();
    private RaftGroupFixture group;
    private int follower;

    @BeforeEach
    void startGroup(@TempDir Path root) throws IOException {
        group = new RaftGroupFixture(root);
        group.checkReplication(values);
        follower = (group.waitForLeader() + 1) % 3;
    }

    @AfterEach
    void stopGroup() throws IOException {
        group.close();
        assertThat(group.failures).isEmpty();
    }

    @Test
    void unappliedEntriesAndAReplayDoNotFillTheHeap() throws IOException {
        long maxHeapBytes = measureHeapBytes() + MAX_HEAP_GROWTH_BYTES;
        group.stopNode(follower);
        for (int count = 0; count < ENTRY_COUNT; count++) {
            values.add("large-" + count);
            group.appendValue(values.getLast() + " ".repeat(ENTRY_BYTES));
        }
        RaftGroupFixture.ListState state = new RaftGroupFixture.ListState();
        synchronized (state) {
            group.startNode(follower, group.addresses.subList(0, 3), state);
            AtomicLong lastIndex = new AtomicLong();
            AWAIT.alias("the follower's last append")
                    .during(Duration.ofSeconds(1))
                    .until(() -> {
                        long index = group.getRatisMember(follower).getStatus().getLastEntryIndex();
                        return lastIndex.getAndSet(index) == index && index > 20;
                    });
            assertThat(measureHeapBytes()).as("the heap with unapplied entries").isLessThan(maxHeapBytes);
        }
        group.checkReplication(values);

        group.stopNode(follower);
        group.startNode(follower);
        group.checkReplication(values);
        AWAIT.alias("the heap after a replay")
                .until(MemberStartTest::measureHeapBytes, heapBytes -> heapBytes < maxHeapBytes);
    }

    @Test
    void memberIsNotLiveBeforeItsReplayEnds() throws IOException {
        group.stopNode(follower);
        group.checkReplication(values);
        long lastIndex = group.getRatisMember(group.waitForLeader()).getStatus().getLastEntryIndex();
        RaftGroupFixture.ListState state = new RaftGroupFixture.ListState();
        synchronized (state) {
            group.startNode(follower, group.addresses.subList(0, 3), state);
            RatisMember member = group.getRatisMember(follower);
            AWAIT.alias("the follower's last entry")
                    .until(() -> member.getStatus().getLastEntryIndex() >= lastIndex);
            AWAIT.during(Duration.ofSeconds(1)).until(() -> {
                assertThat(member.buildReport().getIsLive())
                        .as("is_live during the replay")
                        .isFalse();
                return true;
            });
        }
        group.waitForLiveMembers();
    }

    @Test
    void failedStartsReleaseTheirWriteBuffers() throws IOException {
        // Each term has its own segment, and only Ratis reads those between the first and the last.
        for (int step = 0; step < 2; step++) {
            group.moveLeadership((follower + step) % 3);
            group.checkReplication(values);
        }
        group.stopNode(follower);
        Path segment = group.listFiles(follower, "log_\\d+-\\d+").get(1);
        Path savedSegment = Files.move(segment, segment.resolveSibling("saved"));
        Files.createFile(Files.createDirectory(segment).resolve("file"));
        long maxDirectBytes = measureDirectBytes() + LogShardCapacity.WRITE_BUFFER_BYTES * 2L;
        for (int attempt = 0; attempt < 5; attempt++) {
            assertThatThrownBy(() -> group.startNode(follower)).hasStackTraceContaining("Failed to initRaftLog");
        }
        AWAIT.alias("the release of direct memory").until(() -> measureDirectBytes() < maxDirectBytes);

        Files.move(segment, segment.resolveSibling("unreadable"));
        Files.move(savedSegment, segment);
        group.startNode(follower);
        group.checkReplication(values);
    }

    private static long measureHeapBytes() {
        System.gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }

    private static long measureDirectBytes() {
        System.gc();
        return ManagementFactory.getPlatformMXBeans(BufferPoolMXBean.class).stream()
                .mapToLong(BufferPoolMXBean::getMemoryUsed)
                .sum();
    }
}
