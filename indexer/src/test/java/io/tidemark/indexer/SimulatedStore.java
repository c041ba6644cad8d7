package io.tidemark.indexer;

import com.google.common.collect.Maps;
import io.tidemark.indexer.store.ObjectKeys;
import io.tidemark.storage.DeletionFence;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.StoreInstance;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** An object store in memory, whose client can crash between any two requests. */
final class SimulatedStore implements ObjectStore {
    final NavigableMap<String, byte[]> objects = new TreeMap<>();
    /** Once this many requests have succeeded, all further ones fail. */
    int remainingRequestCount = Integer.MAX_VALUE;

    /** Gets each key after its request has arrived, and before it is deleted. */
    Consumer<String> deletionListener = _ -> {};

    /** False for the behavior of S3. */
    boolean hasDeletionFences = true;

    boolean isUploadFailing;

    private int rollbackCount;

    /** Has every segment file that was ever uploaded. Only assertions read it. */
    private final Path archiveDirectory;

    private final Map<String, byte[]> uploadedObjects = new HashMap<>();

    SimulatedStore(Path archiveDirectory) throws IOException {
        this.archiveDirectory = Files.createDirectories(archiveDirectory);
    }

    boolean isIntact(String key) {
        return objects.containsKey(key) && Arrays.equals(objects.get(key), uploadedObjects.get(key));
    }

    private void beginRequest() throws IOException {
        if (remainingRequestCount == 0) {
            throw new IOException("The process has crashed");
        }
        remainingRequestCount--;
    }

    @Override
    public StoreInstance identifyInstance() throws IOException {
        beginRequest();
        return ObjectStore.super.identifyInstance();
    }

    @Override
    public void putObjects(Map<String, Path> sourceByKey) throws IOException {
        for (Map.Entry<String, Path> source : new TreeMap<>(sourceByKey).entrySet()) {
            beginRequest();
            if (isUploadFailing) {
                throw new IOException("The store accepts no upload");
            }
            byte[] content = Files.readAllBytes(source.getValue());
            objects.put(source.getKey(), content);
            if (ObjectKeys.parseAttemptId(source.getKey()).isPresent()
                    && uploadedObjects.putIfAbsent(source.getKey(), content) == null) {
                Files.write(archiveDirectory.resolve(source.getKey()), content);
            }
        }
    }

    @Override
    public InputStream openObject(String key) throws IOException {
        beginRequest();
        if (!objects.containsKey(key)) {
            throw new NoSuchFileException(key);
        }
        return new ByteArrayInputStream(objects.get(key));
    }

    @Override
    public void getObject(String key, Path target) throws IOException {
        Files.write(target, readObject(key));
    }

    @Override
    public void deleteObjects(List<String> keys) throws IOException {
        for (String key : keys) {
            beginRequest();
            deletionListener.accept(key);
            objects.remove(key);
        }
    }

    void rollBack(Map<String, byte[]> copy) {
        rollbackCount++;
        objects.clear();
        objects.putAll(copy);
    }

    @Override
    public DeletionFence openDeletionFence() {
        int expectedRollbackCount = rollbackCount;
        return keys -> {
            for (String key : keys) {
                beginRequest();
                deletionListener.accept(key);
                if (hasDeletionFences && rollbackCount != expectedRollbackCount) {
                    throw new IOException("The store was rolled back");
                }
                objects.remove(key);
            }
        };
    }

    @Override
    public SortedMap<String, Long> listObjectSizes(String prefix) throws IOException {
        beginRequest();
        return new TreeMap<>(Maps.transformValues(
                Maps.filterKeys(objects, key -> key.startsWith(prefix)), content -> (long) content.length));
    }

    @Override
    public void abortUploads(Predicate<String> isKeyAbandoned) throws IOException {
        beginRequest();
    }

    @Override
    public void close() {}
}
