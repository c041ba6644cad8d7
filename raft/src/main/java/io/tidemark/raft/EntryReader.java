package io.tidemark.raft;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.FileInputStream;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import org.apache.ratis.io.CorruptedFileException;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads single entries without adding to the cache of Ratis. {@link RaftLog#get} loads a whole segment for each miss, and
 * does not wait for an eviction, so concurrent readers would fill the heap.
 */
final class EntryReader {
    private EntryReader() {}

    /** Returns null if the log has no entry at {@code index}. May block on the disk. */
    static @Nullable LogEntryProto readEntry(RaftLog log, long index) throws IOException {
        try {
            return readEntryOnce(log, index);
        } catch (FileNotFoundException _) {
            // The segment was closed or deleted meanwhile.
            return readEntryOnce(log, index);
        }
    }

    private static @Nullable LogEntryProto readEntryOnce(RaftLog log, long index) throws IOException {
        RatisInternals.EntryLocation location = RatisInternals.findEntry(log, index);
        if (location == null) {
            return null;
        }
        return location.cachedEntry() == null ? readFromFile(location) : location.cachedEntry();
    }

    /** Ratis reports a segment as closed before it has renamed the file. */
    private static InputStream openSegment(RatisInternals.EntryLocation location) throws IOException {
        try {
            return new FileInputStream(location.file());
        } catch (FileNotFoundException _) {
            return new FileInputStream(StoredSegment.parsePath(location.file().toPath())
                    .getOpenPath()
                    .toFile());
        }
    }

    /** A stored entry is its length as a varint, its bytes, and the CRC-32C of both. */
    private static LogEntryProto readFromFile(RatisInternals.EntryLocation location) throws IOException {
        try (InputStream file = openSegment(location)) {
            file.skipNBytes(location.offset());
            CRC32C checksum = new CRC32C();
            var input = new DataInputStream(new CheckedInputStream(new BufferedInputStream(file), checksum));
            int sizeBytes = CodedInputStream.readRawVarint32(input.readUnsignedByte(), input);
            if (sizeBytes > 0 && sizeBytes <= RatisProperties.MAX_ENTRY_SIZE.getSize()) {
                byte[] bytes = new byte[sizeBytes];
                input.readFully(bytes);
                int computedChecksum = (int) checksum.getValue();
                if (computedChecksum == input.readInt()) {
                    LogEntryProto entry = LogEntryProto.parseFrom(bytes);
                    if (TermIndex.valueOf(entry).equals(location.termIndex())) {
                        return entry;
                    }
                }
            }
            throw new CorruptedFileException(
                    location.file(), "Entry " + location.termIndex() + " has a wrong length, checksum or index");
        }
    }
}
