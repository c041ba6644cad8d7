package io.tidemark.cli.backup;

import io.tidemark.api.cluster.SegmentObject;
import io.tidemark.index.segment.CorruptSegmentException;
import io.tidemark.index.segment.SegmentFiles;
import io.tidemark.storage.ObjectStore;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;

/**
 * Makes one backup. The cluster may delete objects of the chosen checkpoint during the copy. The copy then goes on with
 * a newer checkpoint, of which it lacks only what was flushed or merged meanwhile.
 */
public final class BackupCopier {
    /** Supplies the cluster's newest usable checkpoint, with its {@code snapshot_ts} set. */
    public interface CheckpointSource {
        StoredCheckpoint awaitCheckpoint() throws IOException, InterruptedException;
    }

    /** The objects whose checksums a run verifies. */
    public enum Verification {
        ALL,
        /** Of an object that an earlier backup has verified, only the size is compared. */
        NEW
    }

    public record Options(Verification verification, int concurrency, Path temporaryDirectory) {}

    public record Result(StoredCheckpoint checkpoint, long copiedObjectCount, long copiedBytes) {
        public long getTotalBytes() {
            return checkpoint.listObjects().stream()
                    .mapToLong(object -> object.file().getSizeBytes())
                    .sum();
        }
    }

    private final ObjectStore source;
    private final BackupLocation target;
    private final Options options;
    private final Consumer<String> messages;
    private final Set<SegmentObject> finishedObjects = ConcurrentHashMap.newKeySet();
    private final Map<SegmentObject, String> sourceDefects = new ConcurrentHashMap<>();
    private final LongAdder copiedObjectCount = new LongAdder();
    private final LongAdder copiedBytes = new LongAdder();

    public BackupCopier(ObjectStore source, BackupLocation target, Options options, Consumer<String> messages) {
        this.source = source;
        this.target = target;
        this.options = options;
        this.messages = messages;
    }

    public Result copyBackup(CheckpointSource checkpoints) throws IOException, InterruptedException {
        while (true) {
            StoredCheckpoint checkpoint = checkpoints.awaitCheckpoint();
            target.beginCheckpoint(checkpoint);
            // Merges replace the small segments soonest.
            List<SegmentObject> objects = checkpoint.listObjects().stream()
                    .filter(object -> !finishedObjects.contains(object))
                    .sorted(Comparator.comparingLong(object -> object.file().getSizeBytes()))
                    .toList();
            checkNotDamaged(objects);
            ParallelTasks.runForEach(objects, options.concurrency(), this::transferObject);
            if (finishedObjects.containsAll(objects)) {
                return new Result(target.commitCheckpoint(checkpoint), copiedObjectCount.sum(), copiedBytes.sum());
            }
            messages.accept("The store no longer has all objects of " + checkpoint.key()
                    + "; continuing with its newest checkpoint");
        }
    }

    /** Garbage collection deletes no object of the newest checkpoint. */
    private void checkNotDamaged(List<SegmentObject> newestObjects) throws IOException {
        for (SegmentObject object : newestObjects) {
            if (sourceDefects.containsKey(object)) {
                throw new IOException("Object " + object.getKey() + " of partition " + object.partition()
                        + " is damaged in --object-store: " + sourceDefects.get(object)
                        + ". No backup was added; repeat the command once the cluster has repaired it");
            }
        }
    }

    private void transferObject(SegmentObject object) throws IOException {
        boolean isTrusted = options.verification() == Verification.NEW && target.wasVerified(object);
        if (target.hadObject(object)
                && (isTrusted || findDefect(target.getStore(), object).isEmpty())) {
            finishedObjects.add(object);
            return;
        }
        if (target.wasVerified(object)) {
            messages.accept(
                    "warning: object " + object.getKey() + " of an earlier backup is damaged; copying it again");
        }
        Optional<String> copyDefect = copyObject(object);
        if (copyDefect.isEmpty()) {
            copiedObjectCount.increment();
            copiedBytes.add(object.file().getSizeBytes());
            finishedObjects.add(object);
        } else {
            sourceDefects.put(
                    object,
                    findDefect(source, object)
                            .orElseThrow(() -> new IOException("The copy of object " + object.getKey()
                                    + " in --to is damaged: " + copyDefect.get())));
        }
    }

    /** Returns the defect of the copy. */
    private Optional<String> copyObject(SegmentObject object) throws IOException {
        try {
            target.getStore().copyObject(source, object.getKey(), options.temporaryDirectory());
        } catch (IOException failure) {
            // A deletion during the transfer can cause any error.
            if (source.listKeys(object.getKey()).contains(object.getKey())) {
                throw failure;
            }
            return Optional.of(failure.toString());
        }
        return findDefect(target.getStore(), object);
    }

    private static Optional<String> findDefect(ObjectStore store, SegmentObject object) throws IOException {
        try {
            store.verifyObject(
                    object.getKey(),
                    (key, content) -> SegmentFiles.verifyContent(Path.of(key), content, object.file(), _ -> {}));
            return Optional.empty();
        } catch (NoSuchFileException _) {
            return Optional.of("it is missing");
        } catch (CorruptSegmentException corruption) {
            return Optional.of(corruption.getReason());
        }
    }
}
