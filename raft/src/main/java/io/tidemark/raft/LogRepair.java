package io.tidemark.raft;

import io.tidemark.platform.DurableFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import org.apache.ratis.io.CorruptedFileException;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogFormat;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedOutputStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a stopped member's log continue its snapshot, which Ratis assumes and never checks: the log is empty, holds the
 * snapshot's last entry, or starts directly after it. {@link SnapshotInstaller} keeps that true while the member runs.
 */
final class LogRepair {
    private static final Logger LOG = LoggerFactory.getLogger(LogRepair.class);

    private LogRepair() {}

    /** The valid entries at the start of a segment. */
    private static final class ValidPrefix {
        long term;
        long entryCount;
        long sizeBytes = SegmentedRaftLogFormat.getHeaderLength();

        void addEntry(LogEntryProto entry) {
            term = entry.getTerm();
            entryCount++;
            // A length prefix, the entry and a checksum.
            sizeBytes += CodedOutputStream.computeMessageSizeNoTag(entry) + Integer.BYTES;
        }
    }

    /**
     * @param snapshot the snapshot's last entry, with an index of -1 if there is no snapshot
     * @return the term of the last entry of the log, or of {@code snapshot} if the log is empty
     * @throws CorruptedFileException if entries between the snapshot and the log are missing
     */
    static long repairLog(Path logDirectory, TermIndex snapshot) throws IOException {
        List<StoredSegment> segments = new ArrayList<>(StoredRaftLog.listSegments(logDirectory));
        for (StoredSegment segment : segments) {
            if (segment.isOpen()) {
                StorageSync.persistOpenSegment(segment.path());
            }
        }
        long lastEntryTerm = repairTail(segments);
        while (!segments.isEmpty()) {
            StoredSegment first = segments.getFirst();
            if (first.startIndex() > snapshot.getIndex() + 1) {
                throw new CorruptedFileException(
                        logDirectory.toFile(),
                        "the log starts at index " + first.startIndex() + ", but the snapshot ends at "
                                + snapshot.getIndex());
            }
            if (continuesSnapshot(first, snapshot)) {
                return lastEntryTerm;
            }
            // Segments after one that the snapshot covers may be valid. Those after a conflict are not, and they are
            // deleted first, so that a crash cannot hide the conflict.
            StoredSegment obsolete =
                    first.endIndex() <= snapshot.getIndex() ? segments.removeFirst() : segments.removeLast();
            LOG.warn("Deleting {}, which does not continue the snapshot {}", obsolete.path(), snapshot);
            Files.delete(obsolete.path());
            DurableFiles.syncPath(logDirectory);
        }
        return snapshot.getTerm();
    }

    private static boolean continuesSnapshot(StoredSegment segment, TermIndex snapshot) throws IOException {
        if (segment.endIndex() < snapshot.getIndex()) {
            return false;
        }
        ValidPrefix prefix = new ValidPrefix();
        segment.readEntries(prefix::addEntry);
        if (prefix.entryCount == 0) {
            throw new CorruptedFileException(segment.path().toFile(), "the segment has no entry");
        }
        return segment.startIndex() <= snapshot.getIndex()
                ? prefix.term == snapshot.getTerm()
                : prefix.term >= snapshot.getTerm();
    }

    /** Leaves a last segment that has entries, and whose {@code endIndex} is that of its last entry. Returns its term, or 0. */
    private static long repairTail(List<StoredSegment> segments) throws IOException {
        while (!segments.isEmpty()) {
            StoredSegment last = segments.removeLast();
            ValidPrefix prefix = truncateTornEntry(last);
            long endIndex = last.startIndex() + prefix.entryCount - 1;
            Path path = last.path();
            if (endIndex < last.startIndex()) {
                Files.delete(path);
                continue;
            }
            if (!last.isOpen() && endIndex < last.endIndex()) {
                // Ratis truncates a segment before it renames it.
                path = Files.move(path, path.resolveSibling("log_" + last.startIndex() + "-" + endIndex));
            }
            segments.add(new StoredSegment(path, last.startIndex(), endIndex));
            return prefix.term;
        }
        return 0;
    }

    /**
     * Truncates an open segment after its last valid entry, and returns what remains. Ratis reports a partly written
     * entry as corruption, and one power loss can leave one on every member, so it must not cost the whole directory.
     * {@link LogCompleteness} detects the truncation of a committed entry.
     */
    private static ValidPrefix truncateTornEntry(StoredSegment segment) throws IOException {
        ValidPrefix prefix = new ValidPrefix();
        try {
            segment.readEntries(prefix::addEntry);
        } catch (IOException | RuntimeException failure) {
            if (!segment.isOpen() || !StorageRepair.isCorruption(failure)) {
                throw failure;
            }
            LOG.warn("Truncating {} to {} bytes: {}", segment.path(), prefix.sizeBytes, failure.toString());
            try (FileChannel file = FileChannel.open(segment.path(), StandardOpenOption.WRITE)) {
                file.truncate(prefix.sizeBytes).force(true);
            }
        }
        return prefix;
    }
}
