package io.tidemark.index.filter;

import static io.tidemark.index.io.Columns.SHORT;

import com.google.protobuf.ByteString;
import io.tidemark.index.io.Columns;
import io.tidemark.index.memory.Prefetcher;
import java.lang.foreign.MemorySegment;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.function.IntPredicate;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.StringHelper;
import org.jspecify.annotations.Nullable;

/**
 * The attribute index of up to {@link #MAX_ROW_COUNT} consecutive rows: sorted terms, their postings, and a column of
 * term ordinals for each dense single-valued field. The row limit keeps rows and ordinals in 16 bits. A block of large rows
 * ends earlier, which bounds the writer's heap and keeps offsets in 32 bits.
 */
final class AttributeBlock {
    static final int MAX_ROW_COUNT = 1 << 15;

    private static final VectorSpecies<Short> SPECIES = ShortVector.SPECIES_PREFERRED;
    /** A column scan reads this many rows in the time that one posting takes. */
    private static final int ROWS_PER_POSTING = 16;

    static final int LOOKUP_STEP_COUNT = 3;
    private static final int MAX_PREFETCHED_POSTING_BYTES = 1024;

    private final MemorySegment data;
    private final int rowCount;
    private final int termCount;
    private final int columnCount;
    private final int slotCount;

    // The offsets of the sections in data.
    private static final long POSTING_STARTS = 2 * Integer.BYTES;
    private final long termOffsets;
    private final long slots;
    private final long columnTerms;
    private final long columns;
    private final long postings;
    private final long termBytes;

    /** A race only repeats the work: the record's final fields publish it safely. */
    private @Nullable TermRows lastIntegerRows;

    private record TermRows(int firstTerm, int endTerm, FixedBitSet rows) {}

    AttributeBlock(MemorySegment data, int rowCount) {
        this.data = data;
        this.rowCount = rowCount;
        termCount = getInt(0, 0);
        columnCount = getInt(0, 1);
        long tableBytes = (termCount + 1L) * Integer.BYTES;
        termOffsets = POSTING_STARTS + tableBytes;
        slotCount = countSlots(termCount);
        slots = termOffsets + tableBytes;
        columnTerms = slots + (long) Integer.BYTES * slotCount;
        columns = columnTerms + 2L * Integer.BYTES * columnCount;
        postings = columns + (long) Short.BYTES * columnCount * rowCount;
        termBytes = postings + (long) Short.BYTES * getInt(POSTING_STARTS, termCount);
    }

    /** Returns the size of the linear-probing table whose slots hold a term's ordinal plus one, or zero. */
    static int countSlots(int termCount) {
        return 2 * termCount + 1;
    }

    /** Part of the file format. */
    static int getFirstSlot(BytesRef term, int slotCount) {
        return getFirstSlot(hashTerm(term), slotCount);
    }

    static int hashTerm(BytesRef term) {
        return StringHelper.murmurhash3_x86_32(term, 0);
    }

    private static int getFirstSlot(int hash, int slotCount) {
        return (int) ((Integer.toUnsignedLong(hash) * slotCount) >>> Integer.SIZE);
    }

    /** Queues what one of the {@link #LOOKUP_STEP_COUNT} steps reads if a term is in its first or second slot. */
    void prefetchTerm(int hash, int step, Prefetcher prefetcher) {
        int slot = getFirstSlot(hash, slotCount);
        if (step == 0) {
            prefetcher.addRange(data, slots + (long) Integer.BYTES * slot, 2 * Integer.BYTES);
            return;
        }
        for (int end = Math.min(slotCount, slot + 2); slot < end && getInt(slots, slot) > 0; slot++) {
            int term = getInt(slots, slot) - 1;
            if (step == 1) {
                prefetcher.addLine(data, termOffsets + (long) Integer.BYTES * term);
                prefetcher.addLine(data, POSTING_STARTS + (long) Integer.BYTES * term);
            } else {
                int start = getInt(POSTING_STARTS, term);
                int byteCount = Short.BYTES * (getInt(POSTING_STARTS, term + 1) - start);
                prefetcher.addLine(data, getTermStart(term));
                prefetcher.addRange(
                        data, postings + (long) Short.BYTES * start, Math.min(MAX_PREFETCHED_POSTING_BYTES, byteCount));
            }
        }
    }

    IntegerTerms findIntegerTerms(Condition.IntegerRange range) {
        int firstTerm = findRangeStart(range.termPrefix());
        int endTerm = findRangeEnd(firstTerm, AttributeTerms.encodeInteger(range.field(), Long.MAX_VALUE));
        int termLength = range.termPrefix().length + Long.BYTES;
        return IntegerTerms.readTerms(
                data, firstTerm, endTerm - firstTerm, getTermStart(firstTerm) + termLength, termLength);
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
            for (int index = getInt(POSTING_STARTS, term), end = getInt(POSTING_STARTS, term + 1);
                    index < end;
                    index++) {
                int bit = getPosting(index) + bitOffset;
                if (bit >= 0 && bit < bits.length() && bits.get(bit) && !visitor.visitPosting(term, bit)) {
                    return;
                }
            }
        }
    }

    /** Returns true if {@code predicate} holds for a row in [startRow, endRow) with a term of one field and type. */
    boolean hasMatchingRow(byte[] typePrefix, int startRow, int endRow, IntPredicate predicate) {
        int firstTerm = findRangeStart(typePrefix);
        byte[] prefixEnd = AttributeTerms.encodePrefixEnd(typePrefix);
        if (firstTerm == termCount || compareTerm(firstTerm, prefixEnd) > 0) {
            return false;
        }
        int column = findColumn(firstTerm);
        if (column >= 0) {
            // A small collection thereby skips the postings of its neighbours.
            long ordinals = columns + (long) Short.BYTES * column * rowCount;
            for (int row = startRow; row < endRow; row++) {
                if (data.get(SHORT, ordinals + (long) Short.BYTES * row) >= 0 && predicate.test(row)) {
                    return true;
                }
            }
            return false;
        }
        int endPosting = getInt(POSTING_STARTS, findRangeEnd(firstTerm, prefixEnd));
        for (int index = getInt(POSTING_STARTS, firstTerm); index < endPosting; index++) {
            int row = getPosting(index);
            if (row >= startRow && row < endRow && predicate.test(row)) {
                return true;
            }
        }
        return false;
    }

    /** Counts the rows whose bit {@code row + bitOffset} is set, for each term in [minimum, maximum]. */
    void countRows(byte[] minimum, byte[] maximum, FixedBitSet bits, int bitOffset, CountVisitor visitor) {
        FixedBitSet rows = new FixedBitSet(rowCount);
        int startBit = Math.max(0, bitOffset);
        FixedBitSet.orRange(
                bits, startBit, rows, startBit - bitOffset, Math.min(bits.length(), rowCount + bitOffset) - startBit);
        if (rows.scanIsEmpty()) {
            return;
        }
        int term = findRangeStart(minimum);
        for (int endTerm = findRangeEnd(term, maximum); term < endTerm; ) {
            int column = findColumn(term);
            int[] counts = column >= 0 ? countColumn(column, rows) : new int[] {countPostings(term, rows.getBits())};
            for (int index = 0; index < counts.length; index++, term++) {
                if (counts[index] > 0) {
                    visitor.visitCount(this, term, counts[index], getPosting(getInt(POSTING_STARTS, term)) + bitOffset);
                }
            }
        }
    }

    /** Returns the counts of the column's terms. */
    private int[] countColumn(int column, FixedBitSet rows) {
        // Element 0 counts the rows without a value.
        int[] counts = new int[1 + getInt(columnTerms, 2 * column + 1) - getInt(columnTerms, 2 * column)];
        long ordinals = columns + (long) Short.BYTES * column * rowCount;
        long[] words = rows.getBits();
        for (int index = 0; index < words.length; index++) {
            for (long word = words[index]; word != 0; word &= word - 1) {
                int row = Long.SIZE * index + Long.numberOfTrailingZeros(word);
                counts[1 + data.get(SHORT, ordinals + (long) Short.BYTES * row)]++;
            }
        }
        return Arrays.copyOfRange(counts, 1, counts.length);
    }

    private int countPostings(int term, long[] words) {
        int count = 0;
        for (int index = getInt(POSTING_STARTS, term), end = getInt(POSTING_STARTS, term + 1); index < end; index++) {
            int row = getPosting(index);
            count += (int) (words[row >>> 6] >>> row) & 1;
        }
        return count;
    }

    int getRowCount() {
        return rowCount;
    }

    ByteString getTerm(int term) {
        return Columns.copyByteString(data, getTermStart(term), getTermStart(term + 1));
    }

    /** Returns the value of an integer term. */
    long getInteger(int term) {
        return AttributeTerms.decodeInteger(data, getTermStart(term + 1));
    }

    /** Returns the term's ordinal, or -1. */
    int findTerm(byte[] term, int hash) {
        for (int slot = getFirstSlot(hash, slotCount); ; slot = slot + 1 == slotCount ? 0 : slot + 1) {
            int ordinal = getInt(slots, slot) - 1;
            if (ordinal < 0 || compareTerm(ordinal, term) == 0) {
                return ordinal;
            }
        }
    }

    private int findRangeStart(byte[] minimum) {
        return Columns.findFirst(0, termCount, term -> compareTerm(term, minimum) >= 0);
    }

    private int findRangeEnd(int firstTerm, byte[] maximum) {
        return Columns.findFirst(firstTerm, termCount, term -> compareTerm(term, maximum) > 0);
    }

    /** Returns the column of the term's field, or -1. */
    private int findColumn(int term) {
        int column = Columns.findFirst(0, columnCount, index -> getInt(columnTerms, 2 * index + 1) > term);
        return column < columnCount && getInt(columnTerms, 2 * column) <= term ? column : -1;
    }

    /**
     * Returns the read-only rows with one of an integer field's terms in [firstTerm, endTerm). If ids roughly grow with
     * time, different time ranges select the same terms in most blocks, so the last result is kept.
     */
    FixedBitSet findIntegerRows(int firstTerm, int endTerm) {
        TermRows result = lastIntegerRows;
        if (result == null || result.firstTerm() != firstTerm || result.endTerm() != endTerm) {
            FixedBitSet rows = new FixedBitSet(rowCount);
            // A row has at most one integer in a field.
            if (getInt(POSTING_STARTS, endTerm) - getInt(POSTING_STARTS, firstTerm) == rowCount) {
                rows.set(0, rowCount);
            } else {
                addRows(firstTerm, endTerm, 0, rowCount, rows, 0);
            }
            result = new TermRows(firstTerm, endTerm, rows);
            lastIntegerRows = result;
        }
        return result.rows();
    }

    /** Sets bit {@code row + bitOffset} for each row in [startRow, endRow) with a term in [firstTerm, endTerm). */
    void addRows(int firstTerm, int endTerm, int startRow, int endRow, FixedBitSet bits, int bitOffset) {
        int startPosting = getInt(POSTING_STARTS, firstTerm);
        int endPosting = getInt(POSTING_STARTS, endTerm);
        if (endPosting - startPosting > (endRow - startRow) / ROWS_PER_POSTING) {
            int column = findColumn(firstTerm);
            if (column >= 0) {
                int baseTerm = getInt(columnTerms, 2 * column);
                scanColumn(
                        data.asSlice(columns + (long) Short.BYTES * column * rowCount),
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
        return data.get(SHORT, postings + (long) Short.BYTES * index);
    }

    private long getTermStart(int term) {
        return termBytes + getInt(termOffsets, term);
    }

    private int getInt(long section, int index) {
        return data.get(Columns.INT, section + (long) Integer.BYTES * index);
    }

    private int compareTerm(int term, byte[] other) {
        return Columns.compareBytes(data, getTermStart(term), getTermStart(term + 1), other);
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
