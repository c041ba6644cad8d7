package io.tidemark.index.segment;

import io.tidemark.index.io.Columns;
import io.tidemark.index.io.NativeLongList;
import io.tidemark.index.io.PackedColumn;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.function.IntPredicate;
import org.apache.lucene.store.IndexOutput;

/**
 * A linear-probing hash table over a segment's keys, two thirds full. A slot holds low bits of the key's hash above its
 * index plus one, so the lookup of an absent key, which every insert does in every segment, reads one cache line.
 */
final class KeySlots {
    /** The result of a lookup that found neither its key nor an empty slot within {@link #MAX_PROBE_COUNT} slots. */
    static final int UNDECIDED = -2;

    /** The hash is fixed, so users can choose ids that fill any number of adjacent slots. */
    private static final int MAX_PROBE_COUNT = 32;

    private static final int MIN_FINGERPRINT_BITS = 9;

    private final PackedColumn slots;
    private final Layout layout;

    private record Layout(int indexBits, int fingerprintBits) {

        /** The fingerprint fills the slot's last byte. */
        static Layout forKeyCount(int keyCount) {
            int indexBits = Integer.SIZE - Integer.numberOfLeadingZeros(keyCount);
            return new Layout(
                    indexBits, Byte.SIZE * Math.ceilDiv(indexBits + MIN_FINGERPRINT_BITS, Byte.SIZE) - indexBits);
        }

        long getFingerprint(long hash) {
            return hash & ((1L << fingerprintBits) - 1);
        }
    }

    KeySlots(MemorySegment body, int keyCount) {
        slots = RowsSection.KEY_SLOTS.openColumn(body);
        layout = Layout.forKeyCount(keyCount);
        if (slots.size() != countSlots(keyCount)) {
            throw new IllegalArgumentException("There are " + slots.size() + " slots for " + keyCount + " keys");
        }
    }

    static void writeSlots(NativeLongList hashes, Arena arena, IndexOutput output) throws IOException {
        Layout layout = Layout.forKeyCount(hashes.size());
        int slotCount = countSlots(hashes.size());
        MemorySegment slots = arena.allocate(Columns.LONG, slotCount);
        MemorySegment successors = arena.allocate(Columns.INT, slotCount);
        for (int key = 0; key < hashes.size(); key++) {
            long hash = hashes.get(key);
            int slot = getHomeSlot(hash, slotCount);
            while (Columns.getLong(slots, slot) != 0) {
                slot = skipOccupiedSlots(slots, successors, slot);
            }
            successors.setAtIndex(Columns.INT, slot, slot + 1 == slotCount ? 0 : slot + 1);
            slots.setAtIndex(Columns.LONG, slot, (layout.getFingerprint(hash) << layout.indexBits()) | (key + 1L));
        }
        PackedColumn.writeColumn(slotCount, slot -> Columns.getLong(slots, slot), /* isAscending= */ false, output);
    }

    /** No slot from an occupied one up to its successor is empty. Path splitting shortens the later searches. */
    private static int skipOccupiedSlots(MemorySegment slots, MemorySegment successors, int slot) {
        int successor = Columns.getInt(successors, slot);
        if (Columns.getLong(slots, successor) != 0) {
            successors.setAtIndex(Columns.INT, slot, Columns.getInt(successors, successor));
        }
        return successor;
    }

    private static int countSlots(int keyCount) {
        return Math.addExact(keyCount, keyCount / 2 + 1);
    }

    private static int getHomeSlot(long hash, int slotCount) {
        return (int) (((hash >>> Integer.SIZE) * slotCount) >>> Integer.SIZE);
    }

    long readHomeSlot(long hash) {
        return slots.getLong(getHomeSlot(hash, slots.size()));
    }

    /** Returns the index of the key with {@code hash} that {@code isKey} accepts, -1 if there is none, or {@link #UNDECIDED}. */
    int findKey(long hash, IntPredicate isKey) {
        long fingerprint = layout.getFingerprint(hash);
        int slotCount = slots.size();
        int slot = getHomeSlot(hash, slotCount);
        for (int probe = 0; probe < MAX_PROBE_COUNT; probe++) {
            long entry = slots.getLong(slot);
            int index = (int) (entry & ((1L << layout.indexBits()) - 1)) - 1;
            if (entry == 0 || (entry >>> layout.indexBits() == fingerprint && isKey.test(index))) {
                return index;
            }
            slot = slot + 1 == slotCount ? 0 : slot + 1;
        }
        return UNDECIDED;
    }
}
