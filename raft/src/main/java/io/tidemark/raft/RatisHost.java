package io.tidemark.raft;

import com.google.common.base.Throwables;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.tidemark.api.node.NodeContext;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import org.apache.ratis.io.CorruptedFileException;
import org.apache.ratis.protocol.exceptions.ChecksumException;
import org.apache.ratis.thirdparty.com.google.protobuf.InvalidProtocolBufferException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs each group as a Ratis server in {@code raft/<group name>} of the node's data directory. */
public final class RatisHost implements RaftHost {
    private static final Logger LOG = LoggerFactory.getLogger(RatisHost.class);

    private final NodeContext context;
    private final Consumer<Throwable> failureHandler;
    private final RaftRpcService service = new RaftRpcService();

    /** @param failureHandler called when a member cannot go on, as on a full disk; it must stop the process */
    public RatisHost(NodeContext context, Consumer<Throwable> failureHandler) {
        this.context = context;
        this.failureHandler = failureHandler;
        context.addService(service);
    }

    @Override
    public RaftMember startMember(String groupName, List<String> addresses, ReplicatedStateMachine stateMachine)
            throws IOException {
        Path directory = context.getConfig().dataDirectory().resolve("raft").resolve(groupName);
        RatisMember member;
        try {
            member = new RatisMember(context, groupName, addresses, directory, stateMachine, failureHandler);
        } catch (IOException | RuntimeException failure) {
            if (!isCorruption(failure)) {
                throw failure;
            }
            // The recovery guard makes an empty disk safe.
            quarantineDirectory(directory, failure);
            member = new RatisMember(context, groupName, addresses, directory, stateMachine, failureHandler);
        }
        service.addMember(groupName, member);
        return member;
    }

    /** Ratis reports a gap, an overlap or a short closed segment as an {@code IllegalStateException} of its loader. */
    private static boolean isCorruption(Throwable failure) {
        return Throwables.getCausalChain(failure).stream()
                .anyMatch(cause -> cause instanceof ChecksumException
                        || cause instanceof CorruptedFileException
                        || cause instanceof InvalidProtocolBufferException
                        || cause instanceof EOFException
                        || (cause instanceof IllegalStateException
                                && Throwables.getStackTraceAsString(cause).contains("loadSegment")));
    }

    private static void quarantineDirectory(Path directory, Throwable cause) throws IOException {
        Path quarantine = directory.resolveSibling(directory.getFileName() + ".corrupt");
        if (Files.exists(quarantine)) {
            MoreFiles.deleteRecursively(quarantine, RecursiveDeleteOption.ALLOW_INSECURE);
        }
        LOG.error("{} is corrupt; moving it to {} and copying the leader's log", directory, quarantine, cause);
        Files.move(directory, quarantine);
    }
}
