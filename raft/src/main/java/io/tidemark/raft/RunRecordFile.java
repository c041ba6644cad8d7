package io.tidemark.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import io.tidemark.raft.proto.RunRecord;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import org.apache.ratis.io.CorruptedFileException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a {@link RunRecord} in the machine's shared memory, which outlives a process, ends with a reboot, and is part of no
 * copy of a disk. Without shared memory, the next run finds no record. Not thread-safe.
 */
final class RunRecordFile {
    private static final Logger LOG = LoggerFactory.getLogger(RunRecordFile.class);
    private static final Path DIRECTORY = Path.of("/dev/shm");
    /** Holds the tokens of seven members with the longest host names. */
    private static final int PAYLOAD_BYTES = 2040;

    private final RunRecord previousRecord;
    private final ByteBuffer content;

    private RunRecordFile(RunRecord previousRecord, ByteBuffer content) {
        this.previousRecord = previousRecord;
        this.content = content;
    }

    static Path getPath(String address, String groupName) {
        return DIRECTORY.resolve(
                "tidemark-" + groupName + "-" + Hashing.farmHashFingerprint64().hashString(address, UTF_8));
    }

    /** Replaces the file, so that only one run ever reads each record. */
    static RunRecordFile replaceFile(String address, String groupName) {
        Path path = getPath(address, groupName);
        ByteBuffer empty = ByteBuffer.wrap(encodeRecord(RunRecord.getDefaultInstance()));
        try {
            if (!Files.getFileStore(DIRECTORY).type().equals("tmpfs")) {
                throw new IOException(DIRECTORY + " is not a tmpfs");
            }
            RunRecord previous = readRecord(path);
            Files.deleteIfExists(path);
            try (FileChannel file = FileChannel.open(
                    path,
                    Set.of(StandardOpenOption.CREATE_NEW, StandardOpenOption.READ, StandardOpenOption.WRITE),
                    PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")))) {
                // Allocates the page, so that no write to the mapping can fail.
                file.write(empty);
                return new RunRecordFile(previous, file.map(FileChannel.MapMode.READ_WRITE, 0, empty.capacity()));
            }
        } catch (IOException failure) {
            LOG.info(
                    "After a restart, this member of {} needs a reply from all others: {}",
                    groupName,
                    failure.toString());
            return createUnshared();
        }
    }

    /** No later run sees this one's record. */
    static RunRecordFile createUnshared() {
        return new RunRecordFile(
                RunRecord.getDefaultInstance(), ByteBuffer.wrap(encodeRecord(RunRecord.getDefaultInstance())));
    }

    private static RunRecord readRecord(Path path) throws IOException {
        try {
            return Files.isRegularFile(path, LinkOption.NOFOLLOW_LINKS)
                    ? RunRecord.parseDelimitedFrom(
                            ChecksummedFiles.readFile(path).newInput())
                    : RunRecord.getDefaultInstance();
        } catch (CorruptedFileException _) {
            // The process was killed during a write.
            return RunRecord.getDefaultInstance();
        }
    }

    /** Returns the default instance if there was none. */
    RunRecord getPreviousRecord() {
        return previousRecord;
    }

    void writeRecord(RunRecord record) {
        boolean fits = CodedOutputStream.computeMessageSizeNoTag(record) <= PAYLOAD_BYTES;
        content.put(0, encodeRecord(fits ? record : RunRecord.getDefaultInstance()));
    }

    private static byte[] encodeRecord(RunRecord record) {
        byte[] payload = new byte[PAYLOAD_BYTES];
        try {
            CodedOutputStream.newInstance(payload).writeMessageNoTag(record);
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
        return ChecksummedFiles.addHeader(ByteString.copyFrom(payload));
    }
}
