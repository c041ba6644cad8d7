package io.tidemark.integrity;

import com.google.common.collect.Maps;
import com.google.common.primitives.Ints;
import com.google.common.util.concurrent.RateLimiter;
import com.google.common.util.concurrent.Striped;
import io.tidemark.api.cluster.ClusterView;
import io.tidemark.api.cluster.ControllerClient;
import io.tidemark.api.cluster.SegmentObject;
import io.tidemark.api.proto.Command;
import io.tidemark.api.proto.DamagedObject;
import io.tidemark.api.proto.ReportDamage;
import io.tidemark.api.proto.SegmentFile;
import io.tidemark.index.segment.CorruptSegmentException;
import io.tidemark.index.segment.SegmentFiles;
import io.tidemark.storage.ObjectCache;
import io.tidemark.storage.ObjectStore;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.locks.Lock;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Transfers and checks segment objects, and reports findings to the controller. A failed request is not a finding,
 * and a location that may be a copy shows neither that the store has an object nor that it lacks one.
 * Thread-safe; every method blocks.
 */
public final class VerifiedStore {
    private static final Logger LOG = LoggerFactory.getLogger(VerifiedStore.class);
    /** The locks exist only while they are in use, so there can be enough to make collisions rare. */
    private static final int DOWNLOAD_LOCK_COUNT = 1 << 20;
    /** Bounds the downloads of objects that are recorded as damaged, which callers retry every second. */
    private static final int RETRY_KIB_PER_SECOND = 4 << 10;

    private static final String MISSING_REASON = "it is missing";

    private final ObjectStore store;
    private final ControllerClient controller;
    private final ClusterView view;
    private final RateLimiter retryRate = RateLimiter.create(RETRY_KIB_PER_SECOND);
    private final Striped<Lock> downloadLocks = Striped.lazyWeakLock(DOWNLOAD_LOCK_COUNT);

    public VerifiedStore(ObjectStore store, ControllerClient controller) {
        this.store = store;
        this.controller = controller;
        this.view = controller.getView();
    }

    public ObjectStore getObjectStore() {
        return store;
    }

    public ObjectCache getCache(Path directory) {
        return new ObjectCache(store, directory);
    }

    /** Uploads files of {@code directory}, and verifies what the store received, which covers the local disk and the network. */
    public void uploadObjects(List<SegmentObject> objects, Path directory) throws IOException {
        uploadObjects(store, objects, directory);
    }

    /** As the instance method, for a process that is not a node. */
    public static void uploadObjects(ObjectStore store, List<SegmentObject> objects, Path directory)
            throws IOException {
        Map<String, SegmentFile> filesByKey =
                objects.stream().collect(Collectors.toMap(SegmentObject::getKey, SegmentObject::file));
        store.putVerifiedObjects(Maps.toMap(filesByKey.keySet(), directory::resolve), (key, content) -> {
            try {
                SegmentFiles.verifyContent(Path.of(key), content, Objects.requireNonNull(filesByKey.get(key)), _ -> {});
            } catch (CorruptSegmentException e) {
                throw new IOException("The upload of object " + key + " is damaged: " + e.getReason(), e);
            }
        });
    }

    /**
     * Downloads and verifies the object, unless {@code directory} has a copy, which the caller verifies.
     *
     * @param isBackground see {@link ObjectStore#getObjectInBackground}
     * @throws DamagedObjectException after reporting it
     */
    public void fetchObject(SegmentObject object, Path directory, boolean isBackground) throws IOException {
        Path file = directory.resolve(object.getKey());
        Lock lock = downloadLocks.get(file);
        lock.lock();
        try {
            if (!Files.exists(file)) {
                boolean wasDamaged = object.isDamaged(view);
                if (wasDamaged
                        && !retryRate.tryAcquire(
                                Ints.saturatedCast(1 + (object.file().getSizeBytes() >> 10)))) {
                    throw new DamagedObjectException(object.getKey(), "it is not repaired yet");
                }
                getCache(directory).fetchObject(object.getKey(), isBackground);
                verifyCopy(object, directory);
                if (wasDamaged && !store.identifyInstance().mayBeCopy()) {
                    reportValid(object);
                }
            }
        } catch (NoSuchFileException | CorruptSegmentException e) {
            // The local disk may be at fault, so only a read that bypasses it counts.
            verifyObjectOrReportDamage(object);
            throw e;
        } finally {
            lock.unlock();
        }
    }

    /** Verifies the copy in {@code directory}. Deletes a corrupt one, so that it is downloaded again, and throws. */
    public static void verifyCopy(SegmentObject object, Path directory) throws IOException {
        try {
            SegmentFiles.verifyFile(directory.resolve(object.getKey()), object.file(), _ -> {});
        } catch (CorruptSegmentException e) {
            Files.deleteIfExists(e.getFile());
            throw e;
        }
    }

    /** Deletes {@code file}, a copy of one of {@code objects}. Keeps it and throws unless the store's object is valid. */
    public void deleteUnreadableCopy(Path file, List<SegmentObject> objects) throws IOException {
        for (SegmentObject object : objects) {
            if (file.endsWith(object.getKey())) {
                if (object.isDamaged(view)) {
                    throw new DamagedObjectException(object.getKey(), "it is not repaired yet");
                }
                verifyObjectOrReportDamage(object);
                Files.deleteIfExists(file);
            }
        }
    }

    /** Reads the whole object, and reports nothing. */
    boolean isObjectValid(SegmentObject object) throws IOException {
        try {
            verifyObject(object, _ -> {});
            return true;
        } catch (DamagedObjectException _) {
            return false;
        }
    }

    private void verifyObjectOrReportDamage(SegmentObject object) throws IOException {
        try {
            verifyObject(object, _ -> {});
        } catch (DamagedObjectException damage) {
            reportDamage(object, damage.getFinding().getReason());
            throw damage;
        }
    }

    /**
     * Reads objects of one partition from the store, and returns once the view's damage records agree with the result.
     *
     * @param chunkListener gets the size of each chunk that was read, and may block
     * @throws IOException if a read fails, after the findings of the other objects are reported
     */
    public void checkObjects(List<SegmentObject> objects, IntConsumer chunkListener) throws IOException {
        ReportDamage.Builder report = ReportDamage.newBuilder();
        IOException readFailure = null;
        for (SegmentObject object : objects) {
            report.setPartition(object.partition());
            boolean wasDamaged = object.isDamaged(view);
            try {
                verifyObject(object, chunkListener);
                if (wasDamaged) {
                    report.addValidKeys(object.getKey());
                }
            } catch (DamagedObjectException e) {
                if (!wasDamaged && object.isReferenced(view)) {
                    report.addDamagedObjects(e.getFinding());
                }
            } catch (IOException e) {
                readFailure = e;
            }
        }
        if (report.getValidKeysCount() + report.getDamagedObjectsCount() > 0) {
            submitReport(report);
        }
        if (readFailure != null) {
            throw readFailure;
        }
    }

    /** Does nothing if the object has left the manifest, or its damage is known. */
    private void reportDamage(SegmentObject object, String reason) throws IOException {
        if (object.isReferenced(view) && !object.isDamaged(view)) {
            // The next inventory finds a missing object, but only a whole scrub would find a corrupt one.
            if (reason.equals(MISSING_REASON) && store.identifyInstance().mayBeCopy()) {
                throw new IOException("This node's --object-store lacks object " + object.getKey()
                        + ". It differs from the indexers' location, so it may be a stale copy");
            }
            submitReport(ReportDamage.newBuilder()
                    .setPartition(object.partition())
                    .addDamagedObjects(
                            DamagedObject.newBuilder().setKey(object.getKey()).setReason(reason)));
        }
    }

    private void reportValid(SegmentObject object) throws IOException {
        submitReport(ReportDamage.newBuilder().setPartition(object.partition()).addValidKeys(object.getKey()));
    }

    /** Commits what this node has just seen or done in the store, unless that is not the cluster's store any more. */
    public void submitFinding(Command.Builder command) throws IOException {
        var _ = ControllerCalls.awaitResult(controller.submitCommand(
                command.setObjectStoreId(store.identifyInstance().id()).build()));
    }

    public void submitReport(ReportDamage.Builder report) throws IOException {
        submitFinding(Command.newBuilder().setReportDamage(report));
        for (DamagedObject object : report.getDamagedObjectsList()) {
            LOG.warn(
                    "Object {} of partition {} is damaged in the object store: {}",
                    object.getKey(),
                    report.getPartition(),
                    object.getReason());
        }
        report.getValidKeysList().forEach(key -> LOG.info("Object {} is valid again", key));
    }

    /** Replaces a damaged object with the copy in {@code directory}, if that is valid. */
    public void repairObject(SegmentObject object, Path directory) throws IOException {
        uploadCopy(object, directory);
        deleteIfUnreferenced(object);
    }

    /** Makes the cached files that were linked to the object on a low disk independent copies, if there is space now. */
    public void breakHardLink(SegmentObject object) throws IOException {
        if (!object.isDamaged(view) && object.isReferenced(view) && store.canBreakHardLink(object.getKey())) {
            store.breakHardLink(
                    object.getKey(),
                    (key, content) -> SegmentFiles.verifyContent(Path.of(key), content, object.file(), _ -> {}));
            deleteIfUnreferenced(object);
        }
    }

    private void deleteIfUnreferenced(SegmentObject object) throws IOException {
        if (!object.isReferenced(view)) {
            // Garbage collection may have passed the key during the upload.
            store.deleteObjects(List.of(object.getKey()));
        }
    }

    /** As {@link #repairObject}, for a partition that the view lacks. The caller deletes a late upload. */
    public void uploadCopy(SegmentObject object, Path directory) throws IOException {
        verifyCopy(object, directory);
        LOG.info("Repairing object {} from this node's cache", object.getKey());
        uploadObjects(List.of(object), directory);
        if (store.identifyInstance().mayBeCopy()) {
            throw new UnconfirmedUploadException(object.getKey());
        }
        reportValid(object);
    }

    private void verifyObject(SegmentObject object, IntConsumer chunkListener) throws IOException {
        String key = object.getKey();
        try (InputStream content = store.openObject(key)) {
            SegmentFiles.verifyContent(Path.of(key), content, object.file(), chunkListener);
        } catch (NoSuchFileException _) {
            throw new DamagedObjectException(key, MISSING_REASON);
        } catch (CorruptSegmentException e) {
            throw new DamagedObjectException(key, e.getReason());
        }
    }
}
