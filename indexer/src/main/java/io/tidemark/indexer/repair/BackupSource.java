package io.tidemark.indexer.repair;

import io.tidemark.api.cluster.SegmentObject;
import io.tidemark.api.proto.Checkpoint;
import io.tidemark.api.proto.Collection;
import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.index.segment.SegmentFiles;
import io.tidemark.indexer.checkpoint.Checkpoints;
import io.tidemark.indexer.checkpoint.LoadCopy;
import io.tidemark.storage.ObjectStore;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.lucene.util.IOFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the backup at {@code backup_location} for one repair attempt, and never changes it. A backup that cannot be read
 * counts as empty, so that it blocks no other source. Not thread-safe.
 */
final class BackupSource implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(BackupSource.class);

    private final String location;
    private @Nullable ObjectStore store;

    /** @param location empty if there is no backup */
    BackupSource(String location) {
        this.location = location;
    }

    /** Returns the keys from oldest to newest. */
    List<String> listCheckpointKeys() {
        return Objects.requireNonNullElse(readBackup(Checkpoints::listKeys), List.of());
    }

    @Nullable
    Checkpoint readCheckpoint(String key) {
        return readBackup(backup -> Checkpoints.readCheckpoint(backup, key));
    }

    /** Returns the segments that workers have begun to copy. Each one has all rows that the load put into the partition. */
    List<SegmentInfo> listLoadedSegments(Collection collection, int partition) {
        List<LoadCopy> copies = Objects.requireNonNullElse(readBackup(LoadCopy::listCopies), List.of());
        return copies.stream()
                .filter(copy -> copy.isOfCollection(collection) && copy.partition() == partition)
                .flatMap(copy -> Stream.ofNullable(
                        readBackup(backup -> copy.readSegment(backup).orElse(null))))
                .toList();
    }

    /** Copies the object into {@code directory}. Returns false unless the backup has it with the expected content. */
    boolean fetchObject(SegmentObject object, Path directory) {
        return readBackup(backup -> copyObject(backup, object, directory)) != null;
    }

    private static Path copyObject(ObjectStore backup, SegmentObject object, Path directory) throws IOException {
        Path download = Files.createDirectories(directory).resolve(".backup-" + object.getKey());
        // ObjectStore.getObject may create a hard link, through which damage could reach the backup.
        try (InputStream content = backup.openObject(object.getKey())) {
            Files.copy(content, download, StandardCopyOption.REPLACE_EXISTING);
            SegmentFiles.verifyFile(download, object.file(), _ -> {});
            return Files.move(download, directory.resolve(object.getKey()), StandardCopyOption.ATOMIC_MOVE);
        } finally {
            Files.deleteIfExists(download);
        }
    }

    private <T> @Nullable T readBackup(IOFunction<ObjectStore, @Nullable T> reader) {
        if (location.isEmpty()) {
            return null;
        }
        try {
            if (store == null) {
                if (ObjectStore.isMissingDirectory(location)) {
                    throw new IOException("The directory does not exist");
                }
                store = ObjectStore.openBackup(location);
            }
            return reader.apply(store);
        } catch (NoSuchFileException _) {
            return null;
        } catch (IOException | IllegalArgumentException e) {
            LOG.warn("Cannot read backup_location {}: {}", location, e.toString());
            return null;
        }
    }

    @Override
    public void close() {
        if (store != null) {
            store.close();
        }
    }
}
