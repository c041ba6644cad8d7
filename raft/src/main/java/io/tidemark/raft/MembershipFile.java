package io.tidemark.raft;

import io.tidemark.api.proto.GroupMembership;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.apache.ratis.io.CorruptedFileException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The latest membership of one group that a node has seen. It overrides an outdated command line. Not thread-safe. */
public final class MembershipFile {
    private static final Logger LOG = LoggerFactory.getLogger(MembershipFile.class);

    private final Path directory;
    private final Path path;
    private long storedVersion;

    public MembershipFile(Path directory, String groupName) {
        this.directory = directory;
        this.path = directory.resolve(groupName + ".members");
    }

    /** Returns the default instance if the file is missing or corrupt, because other nodes have the membership too. */
    public GroupMembership readMembership() throws IOException {
        try {
            GroupMembership membership = GroupMembership.parseFrom(ChecksummedFiles.readFile(path));
            storedVersion = membership.getVersion();
            return membership;
        } catch (NoSuchFileException _) {
            return GroupMembership.getDefaultInstance();
        } catch (CorruptedFileException failure) {
            LOG.warn("Ignoring the stored membership: {}", failure.getMessage());
            return GroupMembership.getDefaultInstance();
        }
    }

    /** Does nothing unless the version is above the stored one. */
    public void writeMembership(GroupMembership membership) throws IOException {
        if (membership.getVersion() > storedVersion) {
            Files.createDirectories(directory);
            ChecksummedFiles.writeFile(path, directory.resolve(path.getFileName() + ".tmp"), membership.toByteString());
            storedVersion = membership.getVersion();
        }
    }
}
