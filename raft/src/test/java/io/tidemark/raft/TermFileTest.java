package io.tidemark.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.util.ProtoUtils;
import org.assertj.core.util.introspection.FieldSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A failed write of the term or the configuration costs no log entry. */
class TermFileTest {
    private final List<String> values = new ArrayList<>();
    private RaftGroupFixture group;

    @BeforeEach
    void startGroup(@TempDir Path root) throws IOException {
        group = new RaftGroupFixture(root);
        group.checkReplication(values);
    }

    @AfterEach
    void stopGroup() throws IOException {
        group.close();
        assertThat(group.failures).isEmpty();
    }

    @Test
    void failedWriteLeavesThePreviousTerm(@TempDir Path mountPoint) throws IOException {
        group.stopNode(1);
        group.stopNode(2);
        RatisMember member = group.getRatisMember(0);
        var division = FieldSupport.EXTRACTION.fieldValue("division", RaftServer.Division.class, member);
        AppendEntriesRequestProto heartbeat = AppendEntriesRequestProto.newBuilder()
                .setServerRequest(RaftRpcRequestProto.newBuilder()
                        .setRequestorId(KnownMembership.toPeer(1).getId().toByteString())
                        .setReplyId(division.getId().toByteString())
                        .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(
                                division.getMemberId().getGroupId())))
                .setLeaderTerm(1_000)
                .build();
        String script = "mount -t tmpfs -o nr_blocks=1 tmpfs \"$0\" && echo > \"$0/filler\" && truncate -s "
                + TermFile.SIZE_BYTES + " \"$0/sparse\" && echo && exec cat";
        Process namespace = new ProcessBuilder(
                        "unshare", "--map-root-user", "--mount", "sh", "-c", script, mountPoint.toString())
                .start();
        try {
            assumeTrue(namespace.getInputStream().read() == '\n', "Cannot mount a tmpfs in a user namespace");
            // The monitor keeps an election from storing a term meanwhile.
            synchronized (division) {
                Path path = group.trimTermFile(0);
                String previousContent = Files.readString(path);
                Path link = Files.createSymbolicLink(
                        Path.of(path + ".tmp"), Path.of("/proc/" + namespace.pid() + "/root" + mountPoint, "term"));

                assertThatThrownBy(() -> member.handleAppend(heartbeat).join())
                        .matches(StorageRepair::isFileSystemFailure);
                assertThat(path).hasContent(previousContent);
                assertThat(previousContent)
                        .contains("term=" + member.getStatus().getTerm() + "\n");
                Files.delete(link);

                // A write in place fails likewise where it needs a block, as on a copy-on-write file system.
                Path original = Files.move(path, path.resolveSibling("original"));
                Files.createSymbolicLink(path, Path.of("/proc/" + namespace.pid() + "/root" + mountPoint, "sparse"));
                assertThatThrownBy(() -> member.handleAppend(heartbeat.toBuilder()
                                        .setLeaderTerm(1_001)
                                        .build())
                                .join())
                        .matches(StorageRepair::isFileSystemFailure);
                assertThat(previousContent)
                        .contains("term=" + member.getStatus().getTerm() + "\n");
                Files.move(original, path, StandardCopyOption.REPLACE_EXISTING);
            }
        } finally {
            namespace.destroy();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "term=0\nvotedFor=2\n"})
    void allMembersKeepTheirLogsWithoutTheirTerm(String content) throws IOException {
        long term = group.getRatisMember(0).getStatus().getLastEntryTerm();
        group.stopNodes();
        for (int index = 0; index < 3; index++) {
            Files.writeString(group.listFiles(index, "raft-meta").getFirst(), content);
            group.startNode(index);
            assertThat(group.getRatisMember(index).getStatus().getTerm()).isGreaterThanOrEqualTo(term);
        }
        group.checkReplication(values);
    }

    /** Release 0.4.0 has no checksummed copy of the configuration. */
    @Test
    void allMembersKeepTheirLogsWithAnEmptyConfiguration() throws IOException {
        group.stopNodes();
        for (int index = 0; index < 3; index++) {
            Files.delete(group.listFiles(index, "configuration").getFirst());
            Files.writeString(group.listFiles(index, "raft-meta\\.conf").getFirst(), "");
            group.startNode(index);
        }
        group.checkReplication(values);
    }
}
