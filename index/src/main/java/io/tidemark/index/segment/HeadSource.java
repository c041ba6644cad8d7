package io.tidemark.index.segment;

import io.tidemark.api.proto.Operation;
import io.tidemark.index.attribute.AttributeTerms;
import io.tidemark.index.io.Columns;
import io.tidemark.index.segment.ResolvedMutation.SourceRow;
import io.tidemark.index.spi.IndexComponent;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.lucene.util.ArrayUtil;
import org.jspecify.annotations.Nullable;

/** An append-only source on the Java heap. One thread at a time appends; any thread reads. */
public final class HeadSource extends RowSource {
    /** Ordinary text stays far below this, but text whose tokens are all new takes over ten times its size. */
    public static final long MAX_HEAP_BYTES = 24 << 20;

    static final int MAX_SIZE_BYTES = 4 << 20;
    private static final Operation DELETE =
            Operation.newBuilder().setIsDelete(true).build();

    private final String name;
    private final long afterTs;
    private final HeadRows rows = new HeadRows();
    private final List<ComponentHead<?>> componentHeads = new ArrayList<>();
    /** By collection id, an operation with only the settings that components read. */
    private final Map<Long, Operation> collectionSettings = new HashMap<>();

    private volatile long throughTs;
    private volatile long operationCount;
    private long sizeBytes;
    /** The value of {@link #sizeBytes} after each operation. */
    private long[] sizeSums = {};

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
    public boolean appendMutation(ResolvedMutation resolved) {
        sizeBytes += resolved.getSizeBytes();
        return appendOperation(
                resolved.key(),
                resolved.mutation().commitTs(),
                resolved.getClientVersion(),
                resolved.expandOperation(),
                resolved.findCopiedRow());
    }

    @SuppressWarnings("NonAtomicVolatileUpdate")
    private boolean appendOperation(
            DocumentKey key, long commitTs, long clientVersion, Operation operation, @Nullable SourceRow copiedRow) {
        throughTs = commitTs;
        sizeSums = ArrayUtil.grow(sizeSums, (int) operationCount + 1);
        sizeSums[(int) operationCount] = sizeBytes;
        operationCount++;
        if (operation.getIsDelete()) {
            return rows.appendDelete(key, commitTs, clientVersion);
        }
        collectionSettings.computeIfAbsent(
                key.collectionId,
                _ -> Operation.newBuilder()
                        .setAnalyzer(operation.getAnalyzer())
                        .setVectorDimensionCount(operation.getVectorDimensionCount())
                        .build());
        byte[] terms = AttributeTerms.encodeTerms(operation.getAttributes());
        for (ComponentHead<?> componentHead : componentHeads) {
            componentHead.appendRow(key.collectionId, operation, copiedRow);
        }
        return rows.appendUpsert(key, commitTs, clientVersion, operation.getAttributes(), terms);
    }

    /** Returns a head of the same name with the operations above {@code timestamp}. No thread may write meanwhile. */
    public HeadSource copyOperationsAfter(long timestamp) {
        HeadSource copy = new HeadSource(name, timestamp, List.copyOf(indexes.keySet()));
        HeadKeys keys = rows.getKeys();
        for (int index = 0; index < operationCount; index++) {
            if (keys.getCommitTs(index) > timestamp) {
                SourceRow row = keys.getRow(index) == HeadKeys.NONE ? null : new SourceRow(this, keys.getRow(index));
                Operation operation = row == null ? DELETE : restoreUpsert(row);
                copy.sizeBytes += sizeBytes / operationCount;
                copy.appendOperation(
                        keys.getKey(index), keys.getCommitTs(index), keys.getClientVersion(index), operation, row);
            }
        }
        rows.copyEnds(copy.rows);
        return copy;
    }

    private Operation restoreUpsert(SourceRow row) {
        Operation settings = Objects.requireNonNull(collectionSettings.get(rows.getCollectionId(row.row())));
        return row.completeUpsert(settings.toBuilder().setAttributes(rows.getAttributes(row.row())));
    }

    /** Returns the size of the operations above {@code timestamp}. Called by the appending thread. */
    public long estimateBytesAfter(long timestamp) {
        HeadKeys keys = rows.getKeys();
        int earlierCount = Columns.findFirst(0, (int) operationCount, index -> keys.getCommitTs(index) > timestamp);
        return sizeBytes - (earlierCount == 0 ? 0 : sizeSums[earlierCount - 1]);
    }

    /** Returns true if the head's range has {@code timestamp} and a later one. */
    public boolean isStraddling(long timestamp) {
        return afterTs < timestamp && timestamp < throughTs;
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
        void appendRow(long collectionId, Operation upsert, @Nullable SourceRow copiedRow) {
            if (copiedRow == null) {
                head.appendRow(collectionId, upsert);
            } else {
                head.appendCopy(collectionId, upsert, copiedRow.source().getIndex(component), copiedRow.row());
            }
        }
    }
}
