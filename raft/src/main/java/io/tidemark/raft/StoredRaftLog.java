package io.tidemark.raft;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.FileVisitOption;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.apache.ratis.io.CorruptedFileException;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.storage.RaftStorageDirectory;
import org.jspecify.annotations.Nullable;

/** Reads a member's directory without starting the member or changing a file. Corrupt parts are left out. */
public final class StoredRaftLog {
    private static final Pattern SNAPSHOT_NAME = Pattern.compile("snapshot\\.\\d+_\\d+");

    private StoredRaftLog() {}

    /** Returns the state in the latest snapshot, or null. */
    public static @Nullable ByteString readSnapshot(Path directory) throws IOException {
        List<Path> snapshots = listSnapshots(directory);
        try {
            return snapshots.isEmpty() ? null : ChecksummedFiles.readFile(snapshots.getLast());
        } catch (CorruptedFileException _) {
            return null;
        }
    }

    /** Returns the last index that the latest snapshot covers, or -1. */
    public static long readSnapshotIndex(Path directory) throws IOException {
        List<Path> snapshots = listSnapshots(directory);
        return snapshots.isEmpty() ? -1 : parseIndex(snapshots.getLast());
    }

    /** Passes the commands to {@code consumer} in log order, including those that are not committed. */
    public static void readCommands(Path directory, Consumer<ByteString> consumer) throws IOException {
        for (StoredSegment segment : listSegments(directory)) {
            readValidEntries(segment, entry -> {
                if (entry.hasStateMachineLogEntry()) {
                    consumer.accept(StateMachineAdapter.getCommand(entry));
                }
            });
        }
    }

    /** Returns the index of the last readable entry or of the latest snapshot, whichever is higher, or -1. */
    static long readLastIndex(Path directory) throws IOException {
        AtomicLong lastIndex = new AtomicLong(-1);
        for (StoredSegment segment : listSegments(directory).reversed()) {
            readValidEntries(segment, entry -> lastIndex.set(entry.getIndex()));
            if (lastIndex.get() >= 0) {
                break;
            }
        }
        return Math.max(lastIndex.get(), readSnapshotIndex(directory));
    }

    private static void readValidEntries(StoredSegment segment, Consumer<LogEntryProto> consumer) throws IOException {
        try {
            segment.readEntries(consumer);
        } catch (IOException | RuntimeException failure) {
            if (!StorageRepair.isCorruption(failure)) {
                throw failure;
            }
        }
    }

    /** Returns the snapshots in log order, without those whose transfer is incomplete. */
    static List<Path> listSnapshots(Path directory) throws IOException {
        return listFiles(directory, SNAPSHOT_NAME).stream()
                .filter(path -> !path.resolveSibling("").resolveSibling("").endsWith(RaftStorageDirectory.TMP_DIR_NAME))
                .toList();
    }

    /** Returns the segments in log order. */
    static List<StoredSegment> listSegments(Path directory) throws IOException {
        return listFiles(directory, StoredSegment.NAME).stream()
                .map(StoredSegment::parsePath)
                .toList();
    }

    /** Both kinds of file name end with a log index, which gives the order. */
    private static long parseIndex(Path file) {
        return Long.parseLong(file.getFileName().toString().replaceFirst(".*\\D", ""));
    }

    private static List<Path> listFiles(Path directory, Pattern name) throws IOException {
        if (Files.notExists(directory)) {
            return List.of();
        }
        List<Path> files = new ArrayList<>();
        Files.walkFileTree(
                directory, Set.of(FileVisitOption.FOLLOW_LINKS), Integer.MAX_VALUE, new SimpleFileVisitor<>() {
                    @Override
                    public FileVisitResult visitFile(Path path, BasicFileAttributes attributes) {
                        if (name.matcher(path.getFileName().toString()).matches()) {
                            files.add(path);
                        }
                        return FileVisitResult.CONTINUE;
                    }

                    @Override
                    public FileVisitResult visitFileFailed(Path path, IOException failure) throws IOException {
                        // A running member replaces and deletes its other files.
                        if (failure instanceof NoSuchFileException
                                && !name.matcher(path.getFileName().toString()).matches()) {
                            return FileVisitResult.CONTINUE;
                        }
                        throw failure;
                    }
                });
        files.sort(Comparator.comparingLong(StoredRaftLog::parseIndex));
        return files;
    }
}
