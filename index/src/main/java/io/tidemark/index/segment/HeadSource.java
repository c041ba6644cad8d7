package io.tidemark.index.segment;

import io.tidemark.api.proto.Operation;
import io.tidemark.index.filter.AttributeTerms;
import io.tidemark.index.spi.IndexComponent;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An append-only source on the Java heap. One thread at a time appends; any thread reads. */
public final class HeadSource extends RowSource {
    /** Ordinary text stays far below this, but text whose tokens are all new takes over ten times its size. */
    public static final long MAX_HEAP_BYTES = 24 << 20;

    private static final int MAX_SIZE_BYTES = 4 << 20;

    private final String name;
    private final long afterTs;
    private final HeadRows rows = new HeadRows();
    private final List<ComponentHead<?>> componentHeads = new ArrayList<>();
    private volatile long throughTs;
    private volatile long operationCount;
    private long sizeBytes;

    public HeadSource(String name, long afterTs, List<IndexComponent<?>> components) {
        this.name = name;
        this.afterTs = afterTs;
        this.throughTs = afterTs;
        for (IndexComponent<?> component : components) {
            addComponent(component);
        }
    }

    private <I> void addComponent(IndexComponent<I> component) {
        IndexComponent.Head<I> head = component.createHead(rows);
        componentHeads.add(new ComponentHead<>(component, head));
        indexes.put(component, head.getIndex());
    }

    /** Returns true if this head had the mutation's key, so that no older row is live. */
    @SuppressWarnings("NonAtomicVolatileUpdate")
    public boolean appendMutation(ResolvedMutation resolved) {
        Operation operation = resolved.expandOperation();
        long commitTs = resolved.mutation().commitTs();
        throughTs = commitTs;
        operationCount++;
        sizeBytes += resolved.getSizeBytes();
        if (operation.getIsDelete()) {
            return rows.appendDelete(resolved.key(), commitTs, resolved.getClientVersion());
        }
        byte[] terms = AttributeTerms.encodeTerms(operation.getAttributes());
        for (ComponentHead<?> componentHead : componentHeads) {
            componentHead.appendRow(resolved.mutation().collectionId(), operation, resolved.patchedRow());
        }
        return rows.appendUpsert(
                resolved.key(), commitTs, resolved.getClientVersion(), operation.getAttributes(), terms);
    }

    /** Returns true if the head's range has {@code timestamp} and a later one. */
    public boolean isStraddling(long timestamp) {
        return afterTs < timestamp && timestamp < throughTs;
    }

    public boolean hasSeveralCollections() {
        return rows.hasSeveralCollections();
    }

    public boolean isFull(int operationLimit) {
        return operationCount >= operationLimit || sizeBytes >= MAX_SIZE_BYTES || estimateHeapBytes() >= MAX_HEAP_BYTES;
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
        long heapBytes = sizeBytes + rows.getTermBytes();
        for (ComponentHead<?> componentHead : componentHeads) {
            heapBytes += componentHead.head().estimateHeapBytes();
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
    public long getHiddenThroughTs() {
        return 0;
    }

    @Override
    public long getOperationCount() {
        return operationCount;
    }

    private record ComponentHead<I>(IndexComponent<I> component, IndexComponent.Head<I> head) {
        void appendRow(long collectionId, Operation upsert, ResolvedMutation.@Nullable SourceRow patchedRow) {
            if (patchedRow == null) {
                head.appendRow(collectionId, upsert);
            } else {
                head.appendCopy(collectionId, upsert, patchedRow.source().getIndex(component), patchedRow.row());
            }
        }
    }
}
