package io.tidemark.controller.catalog;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.proto.Garbage;
import io.tidemark.api.proto.ObjectStoreBinding;
import io.tidemark.api.proto.SegmentFile;
import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.controller.proto.StateSnapshot;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Upload attempts, and the objects that have left the manifests but are not yet deleted. */
public final class ObjectLedger {
    private static final int MAX_GARBAGE_KEY_COUNT = 10_000;

    /** A map entry, a message and two strings. */
    private static final long RETIRED_OBJECT_BYTES = 256;

    private final Map<String, Long> attemptIdsByNode = new TreeMap<>();
    private final Map<String, StateSnapshot.RetiredObject> retiredObjects = new LinkedHashMap<>();
    private ObjectStoreBinding objectStore;
    private long nextAttemptId;
    private long deletedFileCount;

    public ObjectLedger(StateSnapshot snapshot) {
        snapshot.getAttemptsList().forEach(attempt -> attemptIdsByNode.put(attempt.getNodeName(), attempt.getId()));
        snapshot.getRetiredObjectsList().forEach(object -> retiredObjects.put(object.getKey(), object));
        objectStore = snapshot.getObjectStore();
        nextAttemptId = snapshot.getNextAttemptId();
        deletedFileCount = snapshot.getDeletedFileCount();
    }

    /** Returns the binding in effect. Of several calls that replace one binding, the first decides. */
    public ObjectStoreBinding bindObjectStore(ObjectStoreBinding binding) {
        if (objectStore.getId() == binding.getReplacedId()) {
            objectStore = binding;
            if (binding.getReplacedId() != 0) {
                // Their uploads may be at the old location.
                attemptIdsByNode.clear();
            }
        }
        return objectStore;
    }

    /** @param storeId zero for a command that states nothing about the store */
    public void checkObjectStoreId(long storeId) {
        if (storeId != 0 && storeId != objectStore.getId()) {
            throw new TidemarkException(
                    ErrorCode.INVALID_REQUEST,
                    "The command is about object store " + storeId + ", which has moved to "
                            + objectStore.getLocation());
        }
    }

    public ObjectStoreBinding getObjectStore() {
        return objectStore;
    }

    public long beginAttempt(String nodeName) {
        attemptIdsByNode.put(nodeName, nextAttemptId);
        return nextAttemptId++;
    }

    /** Returns 0 if the node has no active attempt. */
    public long findAttemptId(String nodeName) {
        return nodeName.isEmpty() ? 0 : attemptIdsByNode.getOrDefault(nodeName, 0L);
    }

    public void abortAttempt(String nodeName) {
        attemptIdsByNode.remove(nodeName);
    }

    boolean isAttemptActive(long attemptId) {
        return attemptIdsByNode.containsValue(attemptId);
    }

    /** Makes the segment's objects eligible for deletion as of {@code retiredTs}; the first call decides. */
    void retireSegment(SegmentInfo segment, long retiredTs) {
        for (SegmentFile file : segment.getFilesList()) {
            String key = getObjectKey(segment, file);
            retiredObjects.putIfAbsent(
                    key,
                    StateSnapshot.RetiredObject.newBuilder()
                            .setKey(key)
                            .setSegmentName(segment.getName())
                            .setRetiredTs(retiredTs)
                            .build());
        }
    }

    boolean isRetired(SegmentInfo segment) {
        return segment.getFilesList().stream()
                .anyMatch(file -> retiredObjects.containsKey(getObjectKey(segment, file)));
    }

    public void confirmDeletion(List<String> objectKeys) {
        for (String key : objectKeys) {
            if (retiredObjects.remove(key) != null) {
                deletedFileCount++;
            }
        }
    }

    public long estimateHeapBytes() {
        return RETIRED_OBJECT_BYTES * retiredObjects.size();
    }

    public long getDeletedFileCount() {
        return deletedFileCount;
    }

    /** The page starts at another key for each {@code throughTs}, so keys that cannot be deleted hide no others. */
    public List<String> listGarbageKeys(long throughTs) {
        List<String> keys = retiredObjects.values().stream()
                .filter(object -> object.getRetiredTs() <= throughTs)
                .map(StateSnapshot.RetiredObject::getKey)
                .toList();
        if (keys.size() <= MAX_GARBAGE_KEY_COUNT) {
            return keys;
        }
        int startIndex = new SplittableRandom(throughTs).nextInt(keys.size());
        return IntStream.range(startIndex, startIndex + MAX_GARBAGE_KEY_COUNT)
                .mapToObj(index -> keys.get(index % keys.size()))
                .toList();
    }

    public long countRetiredObjects(long throughTs) {
        return retiredObjects.values().stream()
                .filter(object -> object.getRetiredTs() <= throughTs)
                .count();
    }

    public void writeReferences(Garbage.Builder garbage) {
        garbage.setNextAttemptId(nextAttemptId).addAllActiveAttemptIds(attemptIdsByNode.values());
        retiredObjects.values().stream()
                .map(StateSnapshot.RetiredObject::getSegmentName)
                .distinct()
                .forEach(garbage::addReferencedSegments);
    }

    public void writeSnapshot(StateSnapshot.Builder snapshot) {
        attemptIdsByNode.forEach((nodeName, id) -> snapshot.addAttempts(
                StateSnapshot.Attempt.newBuilder().setId(id).setNodeName(nodeName)));
        snapshot.addAllRetiredObjects(retiredObjects.values())
                .setObjectStore(objectStore)
                .setNextAttemptId(nextAttemptId)
                .setDeletedFileCount(deletedFileCount);
    }

    private static String getObjectKey(SegmentInfo segment, SegmentFile file) {
        return segment.getName() + "." + file.getExtension();
    }
}
