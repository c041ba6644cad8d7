package io.tidemark.raft;

import static io.tidemark.raft.RaftGroupFixture.AWAIT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.raft.proto.RunGenerations;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Only a member that knows that no other has the missing entries advises to give the cluster up. */
class RecoveryAdviceTest {
    private static final String ADVICE = "`tidemark recover`";

    private final PrintStream standardError = System.err;
    private final ByteArrayOutputStream output = new ByteArrayOutputStream();
    private RaftGroupFixture group;

    @BeforeEach
    void startGroup(@TempDir Path root) throws IOException {
        System.setErr(new PrintStream(output, true, UTF_8));
        group = new RaftGroupFixture(root);
        group.appendValue("first");
        group.waitForLiveMembers();
    }

    @AfterEach
    void stopGroup() throws IOException {
        System.setErr(standardError);
        group.close();
    }

    @Test
    void memberThatIsCutOffNamesTheSilentMembers() throws IOException {
        group.stopNode(1);
        group.stopNode(2);
        group.nodes[0].state().knownCommittedEntry = new CommittedEntry(1, 1_000);

        AWAIT.alias("the warning").until(() -> output.toString(UTF_8).contains("was committed"));

        assertThat(output.toString(UTF_8)).doesNotContain(ADVICE).contains(group.addresses.subList(1, 3));
    }

    /** The peers know a generation from before the member's wall clock went back. */
    @Test
    void startingMemberWithALowGenerationWarnsOfNoSecondProcess() throws IOException {
        group.stopNode(0);
        group.deleteDisk(0);
        group.getRatisMember(1)
                .getRun()
                .recordRequest(RunGenerations.newBuilder()
                        .putLatest(group.addresses.get(0), 1L << 60)
                        .build());

        group.startNode(0);
        group.waitForValues(0, "first");

        assertThat(output.toString(UTF_8)).doesNotContain("two processes");
    }

    @Test
    void memberAdvisesRecoveryIfEveryMemberLacksTheEntry() throws IOException {
        group.stopNodes();
        for (int index = 0; index < 3; index++) {
            RaftGroupFixture.ListState state = new RaftGroupFixture.ListState();
            state.knownCommittedEntry = new CommittedEntry(1, 1_000);
            group.startNode(index, group.addresses.subList(0, 3), state);
        }

        AWAIT.alias("the advice").until(() -> output.toString(UTF_8).contains(ADVICE));
    }
}
