package io.tidemark.index.filter;

import static io.tidemark.index.io.Columns.SHORT;
import static io.tidemark.index.io.Columns.getInt;

import com.google.protobuf.ByteString;
import io.tidemark.index.io.Columns;
import java.lang.foreign.MemorySegment;
import java.nio.ByteOrder;
import java.util.Arrays;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.StringHelper;

/**
 * The attribute index of up to {@link #MAX_ROW_COUNT} consecutive rows: sorted terms, their postings, and a column of
 * term ordinals for each dense single-valued field. The row limit keeps rows and ordinals in 16 bits and bounds the
 * writer's heap.
 */
final class AttributeBlock {
    static final int MAX_ROW_COUNT = 1 << 15;

    private static final VectorSpecies<Short> SPECIES = ShortVector.SPECIES_PREFERRED;
    /** A column scan reads this many rows in the time that one posting takes. */
    private static final int ROWS_PER_POSTING = 16;

    private final int rowCount;
    private final int termCount;
    private final int columnCount;
    private final MemorySegment postingStarts;
    private final MemorySegment termOffsets;
    private final int slotCount;
    private final MemorySegment slots;
    private final MemorySegment columnTerms;
    private final MemorySegment columns;
    private final MemorySegment postings;
    private final MemorySegment termBytes;

    AttributeBlock(MemorySegment data, int rowCount) {
        this.rowCount = rowCount;
        termCount = getInt(data, 0);
        columnCount = getInt(data, 1);
        long tableBytes = (termCount + 1L) * Integer.BYTES;
        postingStarts = data.asSlice(2L * Integer.BYTES);
        termOffsets = postingStarts.asSlice(tableBytes);
        slotCount = countSlots(termCount);
        slots = termOffsets.asSlice(tableBytes);
        columnTerms = slots.asSlice((long) Integer.BYTES * slotCount);
        columns = columnTerms.asSlice(2L * Integer.BYTES * columnCount);
        postings = columns.asSlice((long) Short.BYTES * columnCount * rowCount);
        termBytes = postings.asSlice((long) Short.BYTES * getInt(postingStarts, termCount));
    }

    /** Returns the size of the linear-probing table whose slots hold a term's ordinal plus one, or zero. */
    static int countSlots(int termCount) {
        return 2 * termCount + 1;
    }

    /** Part of the file format. */
    static int getFirstSlot(BytesRef term, int slotCount) {
        long hash = Integer.toUnsignedLong(StringHelper.murmurhash3_x86_32(term, 0));
        return (int) ((hash * slotCount) >>> Integer.SIZE);
    }

    /** Sets bit {@code row + bitOffset} for each row in [startRow, endRow) with a term in [minimum, maximum]. */
    void addMatches(byte[] minimum, byte[] maximum, int startRow, int endRow, FixedBitSet bits, int bitOffset) {
        boolean isOneTerm = Arrays.equals(minimum, maximum);
        int firstTerm = isOneTerm ? findTerm(minimum) : findRangeStart(minimum);
        if (firstTerm < 0) {
            return;
        }
        int endTerm = isOneTerm ? firstTerm + 1 : findRangeEnd(firstTerm, maximum);
        if (firstTerm < endTerm) {
            addRows(firstTerm, endTerm, startRow, endRow, bits, bitOffset);
        }
    }

    /** Visits each row whose bit {@code row + bitOffset} is set, for each term in [minimum, maximum]. */
    void visitPostings(
            byte[] minimum,
            byte[] maximum,
            boolean isAscending,
            FixedBitSet bits,
            int bitOffset,
            PostingVisitor visitor) {
        int firstTerm = findRangeStart(minimum);
        int endTerm = findRangeEnd(firstTerm, maximum);
        for (int step = 0; step < endTerm - firstTerm; step++) {
            int term = isAscending ? firstTerm + step : endTerm - 1 - step;
            for (int index = getInt(postingStarts, term), end = getInt(postingStarts, term + 1L);
                    index < end;
                    index++) {
                int bit = getPosting(index) + bitOffset;
                if (bit >= 0 && bit < bits.length() && bits.get(bit) && !visitor.visitPosting(term, bit)) {
                    return;
                }
            }
        }
    }

    int getRowCount() {
        return rowCount;
    }

    ByteString getTerm(int term) {
        return Columns.copyByteString(termBytes, getInt(termOffsets, term), getInt(termOffsets, term + 1L));
    }

    /** Returns the value of an integer term. */
    long getInteger(int term) {
        return AttributeTerms.decodeInteger(termBytes, getInt(termOffsets, term + 1L));
    }

    /** Returns the term's ordinal, or -1. */
    private int findTerm(byte[] term) {
        for (int slot = getFirstSlot(new BytesRef(term), slotCount); ; slot = slot + 1 == slotCount ? 0 : slot + 1) {
            int ordinal = getInt(slots, slot) - 1;
            if (ordinal < 0 || compareTerm(ordinal, term) == 0) {
                return ordinal;
            }
        }
    }

    private int findRangeStart(byte[] minimum) {
        return Columns.findFirst(0, termCount, term -> compareTerm(term, minimum) >= 0);
    }

    /** A range without an upper bound ends with its field, so the end of the field's column is tried first. */
    private int findRangeEnd(int firstTerm, byte[] maximum) {
        int column = findColumn(firstTerm);
        if (column >= 0) {
            int columnEnd = getInt(columnTerms, 2L * column + 1);
            if (compareTerm(columnEnd - 1, maximum) <= 0
                    && (columnEnd == termCount || compareTerm(columnEnd, maximum) > 0)) {
                return columnEnd;
            }
        }
        return Columns.findFirst(firstTerm, termCount, term -> compareTerm(term, maximum) > 0);
    }

    /** Returns the column of the term's field, or -1. */
    private int findColumn(int term) {
        int column = Columns.findFirst(0, columnCount, index -> getInt(columnTerms, 2L * index + 1) > term);
        return column < columnCount && getInt(columnTerms, 2L * column) <= term ? column : -1;
    }

    private void addRows(int firstTerm, int endTerm, int startRow, int endRow, FixedBitSet bits, int bitOffset) {
        int startPosting = getInt(postingStarts, firstTerm);
        int endPosting = getInt(postingStarts, endTerm);
        if (endPosting - startPosting > (endRow - startRow) / ROWS_PER_POSTING) {
            int column = findColumn(firstTerm);
            if (column >= 0) {
                int baseTerm = getInt(columnTerms, 2L * column);
                scanColumn(
                        columns.asSlice((long) Short.BYTES * column * rowCount),
                        (short) (firstTerm - baseTerm),
                        (short) (endTerm - 1 - baseTerm),
                        startRow,
                        endRow,
                        bits,
                        bitOffset);
                return;
            }
        }
        if (endTerm == firstTerm + 1 && endRow - startRow < rowCount) {
            // One term's rows ascend, so a small collection skips the postings of its neighbours.
            startPosting = Columns.findFirst(startPosting, endPosting, index -> getPosting(index) >= startRow);
            endPosting = Columns.findFirst(startPosting, endPosting, index -> getPosting(index) >= endRow);
        }
        for (int index = startPosting; index < endPosting; index++) {
            int row = getPosting(index);
            if (row >= startRow && row < endRow) {
                bits.set(row + bitOffset);
            }
        }
    }

    private int getPosting(int index) {
        return postings.getAtIndex(SHORT, index);
    }

    private int compareTerm(int term, byte[] other) {
        return Columns.compareBytes(termBytes, getInt(termOffsets, term), getInt(termOffsets, term + 1L), other);
    }

    private static void scanColumn(
            MemorySegment column,
            short minimum,
            short maximum,
            int startRow,
            int endRow,
            FixedBitSet bits,
            int bitOffset) {
        long[] words = bits.getBits();
        int row = startRow;
        for (; row + Long.SIZE <= endRow; row += Long.SIZE) {
            long matches = 0;
            for (int lane = 0; lane < Long.SIZE; lane += SPECIES.length()) {
                ShortVector ordinals = ShortVector.fromMemorySegment(
                        SPECIES, column, (long) Short.BYTES * (row + lane), ByteOrder.LITTLE_ENDIAN);
                matches |= ordinals.compare(VectorOperators.GE, minimum)
                                .and(ordinals.compare(VectorOperators.LE, maximum))
                                .toLong()
                        << lane;
            }
            int bit = row + bitOffset;
            int shift = bit % Long.SIZE;
            words[bit / Long.SIZE] |= matches << shift;
            if (shift != 0) {
                words[bit / Long.SIZE + 1] |= matches >>> (Long.SIZE - shift);
            }
        }
        for (; row < endRow; row++) {
            short ordinal = column.getAtIndex(SHORT, row);
            if (ordinal >= minimum && ordinal <= maximum) {
                bits.set(row + bitOffset);
            }
        }
    }
}
