package io.tidemark.index.vector.store;

import io.tidemark.index.io.MemoryReader;
import io.tidemark.index.vector.code.ListScores;
import io.tidemark.index.vector.code.VectorSpace;
import java.lang.foreign.MemorySegment;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The vectors of some rows of one source, all in one space. It keeps its memory reachable. Compared by identity. */
public final class VectorTable {
    private static final ThreadLocal<ListScores> SCRATCH_SCORES = ThreadLocal.withInitial(ListScores::new);

    private final VectorSpace space;
    private final MemorySegment records;
    private final MemoryReader memoryReader;
    private final CodeMatrix codes;
    private final SlotOrder order;

    /** In row order, each record's list plus 1, or 0 until it is computed. A race only repeats the computation. */
    private volatile char @Nullable [] cachedLists;

    private volatile @Nullable NormCache normCache;

    VectorTable(VectorSpace space, MemorySegment records, CodeMatrix codes, SlotOrder order) {
        this.space = space;
        this.records = records.asSlice(0, (long) order.getPositionCount() * space.getRecordBytes());
        this.memoryReader = MemoryReader.forMemory(records);
        this.codes = codes;
        this.order = order;
    }

    public VectorSpace getSpace() {
        return space;
    }

    /** Returns one record for each slot, in row order. */
    public MemorySegment getRecords() {
        return records;
    }

    public CodeMatrix getCodes() {
        return codes;
    }

    public SlotOrder getOrder() {
        return order;
    }

    public int getSlotCount() {
        return order.getPositionCount();
    }

    /** Allocates the cache at the first call. */
    public NormCache getNormCache() {
        NormCache cache = normCache;
        if (cache == null) {
            cache = new NormCache(getSlotCount());
            normCache = cache;
        }
        return cache;
    }

    /** Replaces each row in {@code values[0, count)} with its list. Few collections use lists, so only list order stores them. */
    public void convertToLists(int[] values, int count) {
        if (order instanceof ListOrder listOrder) {
            listOrder.convertToLists(values, count);
            return;
        }
        char[] lists = cachedLists;
        if (lists == null) {
            lists = new char[getSlotCount()];
            cachedLists = lists;
        }
        for (int i = 0; i < count; i++) {
            int index = order.countRowsBelow(values[i]);
            int list = lists[index] - 1;
            if (list < 0) {
                list = computeList(values[i]);
                lists[index] = (char) (list + 1);
            }
            values[i] = list;
        }
    }

    private int computeList(int row) {
        byte[] record = new byte[space.getRecordBytes()];
        readRecord(row, record, 0);
        ListScores scores = SCRATCH_SCORES.get();
        scores.computeScores(space.computeDirection(record));
        return scores.findNearestList();
    }

    public void readRecord(int row, byte[] destination, int destinationOffset) {
        int recordBytes = space.getRecordBytes();
        long start = (long) order.countRowsBelow(row) * recordBytes;
        memoryReader.copyBytes(records, start, destination, destinationOffset, recordBytes);
    }

    /** Makes the records at {@code indexes[0, count)} readable in place, within the thread's protected read. */
    public void loadRecords(int[] indexes, int count) {
        long recordBytes = space.getRecordBytes();
        for (int i = 0; i < count; i++) {
            memoryReader.loadRange(records, indexes[i] * recordBytes, recordBytes);
        }
    }

    /** As {@link #loadRecords}, for consecutive records. It also checks their indexes. */
    public void loadRecordRange(int firstIndex, int count) {
        long recordBytes = space.getRecordBytes();
        Objects.checkFromIndexSize(firstIndex, count, getSlotCount());
        memoryReader.loadRange(records, firstIndex * recordBytes, count * recordBytes);
    }

    /** As {@link #loadRecords}, for codes. Bit 0 of {@code blocks} stands for {@code firstBlock}. */
    public void loadCodes(int firstBlock, long blocks) {
        long blockBytes = codes.getBlockBytes();
        for (long remaining = blocks; remaining != 0; ) {
            int start = Long.numberOfTrailingZeros(remaining);
            int count = Long.numberOfTrailingZeros(~(remaining >>> start));
            memoryReader.loadRange(codes.memory(), (firstBlock + start) * blockBytes, count * blockBytes);
            // Clears the lowest run of set bits.
            remaining &= remaining + Long.lowestOneBit(remaining);
        }
    }
}
