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
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs each group as a Ratis server in {@code raft/<group name>} of the node's data directory. */
public final class RatisHost implements RaftHost {
    private static final Logger LOG = LoggerFactory.getLogger(RatisHost.class);
    private static final List<String> FILE_PARSERS = List.of(
            "SegmentedRaftLogCache.loadSegment(",
            "RaftStorageMetadataFileImpl.load(",
            "RaftStorageImpl.readRaftConfiguration(");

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

    /**
     * Ratis has no common exception type for bad file content, so this accepts whatever its parsers throw, except
     * failures of the operating system or the JVM: those can strike all members at once, and can pass.
     */
    private static boolean isCorruption(Throwable failure) {
        Throwable cause = Throwables.getRootCause(failure);
        if (cause instanceof CorruptedFileException || cause instanceof EOFException) {
            return true;
        }
        StackTraceElement[] frames = cause.getStackTrace();
        boolean isSystemFailure = cause instanceof Error
                || (cause instanceof IOException && frames.length > 0 && "java.base".equals(frames[0].getModuleName()));
        return !isSystemFailure && FILE_PARSERS.stream().anyMatch(Throwables.getStackTraceAsString(failure)::contains);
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
