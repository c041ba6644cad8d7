package io.tidemark.raft;

import static io.tidemark.raft.RaftGroupFixture.AWAIT;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.protobuf.ByteString;
import io.tidemark.raft.RaftGroupFixture.ListState;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CompactionTest {
    /** The state machine of a member that was opened again offers such an index, because it outlives the Ratis server. */
    @Test
    void refusesACommittedEntryThatIsStillToBeApplied(@TempDir Path root) throws IOException {
        try (RaftGroupFixture group = new RaftGroupFixture(root, 1)) {
            group.appendValue("first");
            RaftMember member = group.nodes[0].member();
            ListState state = group.nodes[0].state();
            synchronized (state) {
                long thirdIndex = group.getRatisMember(0).getStatus().getLastEntryIndex() + 2;
                var _ = member.proposeEntry(ByteString.copyFromUtf8("second"));
                var _ = member.proposeEntry(ByteString.copyFromUtf8("third"));
                AWAIT.alias("the commit").until(() -> group.getRatisMember(0).getCommitIndex() >= thirdIndex);

                assertThatIOException()
                        .isThrownBy(() -> member.compactLog(
                                state.term, thirdIndex, ByteString.copyFromUtf8("first,second,third")))
                        .withMessageContaining("has not yet replayed");
            }
            group.waitForValues(0, "first", "second", "third");
            group.compactLog(0);
        }
    }
}
