package io.tidemark.raft;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.apache.ratis.io.CorruptedFileException;

/**
 * The last entry that a member has applied. A log that ends below it is damaged, which its content cannot show: a power loss
 * can tear any of the entries of one fsync. The file is overwritten in place, which needs no free space. Thread-safe.
 */
final class CommittedEntryFile implements AutoCloseable {
    private static final String FILE_NAME = "committed-entry";

    private final FileChannel channel;
    private CommittedEntry recorded;

    /** @param entry the result of {@link #readEntry} */
    CommittedEntryFile(Path directory, CommittedEntry entry) throws IOException {
        if (entry.equals(CommittedEntry.NONE)) {
            replaceFile(directory, entry);
        }
        channel = FileChannel.open(directory.resolve(FILE_NAME), StandardOpenOption.WRITE);
        recorded = entry;
    }

    /** Returns {@link CommittedEntry#NONE} if the file is missing or corrupt. */
    static CommittedEntry readEntry(Path directory) throws IOException {
        try {
            ByteBuffer content =
                    ChecksummedFiles.readFile(directory.resolve(FILE_NAME)).asReadOnlyByteBuffer();
            return new CommittedEntry(content.getLong(), content.getLong());
        } catch (NoSuchFileException | CorruptedFileException _) {
            return CommittedEntry.NONE;
        }
    }

    static void replaceFile(Path directory, CommittedEntry entry) throws IOException {
        ChecksummedFiles.writeFile(
                Files.createDirectories(directory).resolve(FILE_NAME),
                directory.resolve(FILE_NAME + ".tmp"),
                encodeEntry(entry));
    }

    /** Does nothing for an entry that a replay applies again. */
    synchronized void recordEntry(CommittedEntry entry, boolean needsSync) throws IOException {
        if (entry.term() < recorded.term() || (entry.term() == recorded.term() && entry.index() <= recorded.index())) {
            return;
        }
        ByteBuffer content = ByteBuffer.wrap(ChecksummedFiles.addHeader(encodeEntry(entry)));
        while (content.hasRemaining()) {
            channel.write(content, content.position());
        }
        if (needsSync) {
            channel.force(false);
        }
        recorded = entry;
    }

    private static ByteString encodeEntry(CommittedEntry entry) {
        return ByteString.copyFrom(ByteBuffer.allocate(2 * Long.BYTES)
                .putLong(entry.term())
                .putLong(entry.index())
                .array());
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }
}
