package io.tidemark.index.segment;

import io.tidemark.api.log.Mutation;
import io.tidemark.api.proto.Operation;
import io.tidemark.index.filter.AttributeTerms;
import io.tidemark.index.spi.IndexComponent;
import java.util.ArrayList;
import java.util.List;

/** An append-only source on the Java heap. One thread at a time appends; any thread reads. */
public final class HeadSource extends RowSource {
    /** Ordinary text stays far below this, but text whose tokens are all new takes over ten times its size. */
    public static final long MAX_HEAP_BYTES = 24 << 20;

    private static final int MAX_SIZE_BYTES = 4 << 20;

    private final String name;
    private final long afterTs;
    private final HeadRows rows = new HeadRows();
    private final List<IndexComponent.Head<?>> componentHeads = new ArrayList<>();
    private volatile long throughTs;
    private volatile long operationCount;
    private long sizeBytes;
    private long attributeTermBytes;

    public HeadSource(String name, long afterTs, List<IndexComponent<?>> components) {
        this.name = name;
        this.afterTs = afterTs;
        this.throughTs = afterTs;
        for (IndexComponent<?> component : components) {
            IndexComponent.Head<?> head = component.createHead(rows);
            componentHeads.add(head);
            indexes.put(component, head.getIndex());
        }
    }

    /** Appends an operation on {@code key}. Returns true if this head had the key, so that no older row is live. */
    @SuppressWarnings("NonAtomicVolatileUpdate")
    public boolean appendMutation(DocumentKey key, Mutation mutation) {
        Operation operation = mutation.operation();
        throughTs = mutation.commitTs();
        operationCount++;
        sizeBytes += (long) operation.getId().size()
                + operation.getText().size()
                + operation.getAttributes().size();
        if (operation.getIsDelete()) {
            return rows.appendDelete(key, mutation.commitTs());
        }
        byte[] terms = AttributeTerms.encodeTerms(operation.getAttributes());
        attributeTermBytes += terms.length;
        for (IndexComponent.Head<?> head : componentHeads) {
            head.appendRow(mutation.collectionId(), operation);
        }
        return rows.appendUpsert(key, mutation.commitTs(), operation.getAttributes(), terms);
    }

    /** Returns true if an operation at {@code commitTs} belongs in a new head. A write request is never split. */
    public boolean isFull(long commitTs, int operationLimit) {
        return commitTs > throughTs
                && (operationCount >= operationLimit
                        || sizeBytes >= MAX_SIZE_BYTES
                        || estimateHeapBytes() >= MAX_HEAP_BYTES);
    }

    /** Called by the thread that appends to {@code heads}. */
    public static long estimateHeapBytes(List<HeadSource> heads) {
        long heapBytes = 0;
        for (HeadSource head : heads) {
            heapBytes += head.estimateHeapBytes();
        }
        return heapBytes;
    }

    private long estimateHeapBytes() {
        long heapBytes = sizeBytes + attributeTermBytes;
        for (IndexComponent.Head<?> head : componentHeads) {
            heapBytes += head.estimateHeapBytes();
        }
        return heapBytes;
    }

    @Override
    RowTable getRowTable() {
        return rows;
    }

    @Override
    public String getName() {
        return name;
    }

    @Override
    public long getAfterTs() {
        return afterTs;
    }

    @Override
    public long getThroughTs() {
        return throughTs;
    }

    @Override
    public boolean isHistory() {
        return false;
    }

    @Override
    public long getOperationCount() {
        return operationCount;
    }
}
