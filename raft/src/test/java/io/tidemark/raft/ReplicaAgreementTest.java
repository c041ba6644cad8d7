package io.tidemark.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Mixes uncommitted entries, snapshots, empty and old disks and elections on real Ratis servers, and compares the
 * members' applied entries after each step. The seed fixes the steps, but not the winners of elections.
 */
class ReplicaAgreementTest {
    private static final int ROUND_COUNT = Integer.getInteger("tidemark.raftRounds", 6);

    @TempDir
    Path root;

    private final List<String> values = new ArrayList<>();
    private RaftGroupFixture group;
    private SplittableRandom random;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void membersApplyTheSameEntries(long seed) throws IOException {
        random = new SplittableRandom(seed);
        try (RaftGroupFixture fixture = new RaftGroupFixture(root)) {
            group = fixture;
            group.checkReplication(values);
            for (int round = 0; round < ROUND_COUNT; round++) {
                int formerLeader = group.stopLeaderWithUncommittedEntries(random.nextInt(10));
                restartAfterWrites(formerLeader, 0.8);
                int leader = random.nextBoolean() ? formerLeader : random.nextInt(3);
                group.moveLeadership(leader);
                int follower = (leader + random.nextInt(1, 3)) % 3;
                group.stopNode(follower);
                replaceDisk(follower);
                restartAfterWrites(follower, 0.2);
            }
            assertThat(group.failures).isEmpty();
        }
    }

    private void restartAfterWrites(int stopped, double compactionProbability) throws IOException {
        for (int remainingCount = random.nextInt(1, 3); remainingCount > 0; remainingCount--) {
            group.checkReplication(values);
            for (int index : group.listRunningNodes()) {
                if (random.nextDouble() < compactionProbability) {
                    group.compactLog(index);
                }
            }
        }
        // Without an entry of a later term, the stopped member could still commit its own.
        group.checkReplication(values);
        group.startNode(stopped);
        group.checkReplication(values);
    }

    /** Gives the node an empty disk, or the one that it had before its previous replacement. */
    private void replaceDisk(int index) throws IOException {
        Path oldDisk = root.resolve("old-disk-" + index);
        Path currentDisk = Files.move(group.getDirectory(index), root.resolve("current-disk"));
        if (Files.exists(oldDisk)) {
            Files.move(oldDisk, group.getDirectory(index));
        }
        if (random.nextBoolean() && Files.exists(group.getDirectory(index))) {
            group.deleteDisk(index);
        }
        Files.move(currentDisk, oldDisk);
    }
}
