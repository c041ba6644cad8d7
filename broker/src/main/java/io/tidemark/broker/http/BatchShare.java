package io.tidemark.broker.http;

import io.tidemark.broker.admission.MemoryBudget;
import io.tidemark.broker.admission.MemoryBudget.Reservation;

/**
 * The bodies of one collection's requests in a batch. They count towards that collection until its last request is answered,
 * however long the requests of other collections wait. Confined to the batch's thread.
 */
final class BatchShare {
    private final String collectionName;
    private final Reservation batchMemory;
    private Reservation memory;
    private long sizeBytes;
    private int pendingCount;

    /** {@code batchMemory} has all bodies at first. */
    BatchShare(String collectionName, Reservation batchMemory, MemoryBudget budget) {
        this.collectionName = collectionName;
        this.batchMemory = batchMemory;
        memory = budget.openReservation();
        memory.setCollectionName(collectionName);
    }

    String getCollectionName() {
        return collectionName;
    }

    void addRequest(int bodyBytes) {
        sizeBytes += (long) BodyReader.BODY_MEMORY_FACTOR * bodyBytes;
        pendingCount++;
    }

    /** Moves the bodies out of the batch's reservation. Returns false if the collection's share is exhausted. */
    boolean tryTransferBodies() {
        if (memory.tryReserveParsedBytes(sizeBytes)) {
            releaseBodies(batchMemory.splitBytes(sizeBytes));
            return true;
        }
        // There is no room to count them twice for a moment.
        memory = batchMemory.splitBytes(sizeBytes);
        return memory.tryTransferToCollection(collectionName);
    }

    void finishRequest() {
        if (--pendingCount == 0) {
            releaseBodies(memory);
        }
    }

    /** The bytes that {@code part} lacks are still in the batch's reservation. */
    private void releaseBodies(Reservation part) {
        batchMemory.releaseBytes(sizeBytes - part.getTotalBytes());
        part.close();
    }
}
