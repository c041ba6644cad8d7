package io.tidemark.index.filter;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefHash;
import org.apache.lucene.util.IntsRefBuilder;
import org.apache.lucene.util.StringHelper;

/** Inverts the terms of one block's rows into the layout that {@link AttributeBlock} reads. */
final class AttributeBlockWriter {
    /** A field gets a column if at least one in this many rows has it. */
    private static final int COLUMN_DENSITY_DIVISOR = 16;

    private final BytesRefHash terms = new BytesRefHash();
    /** Pairs of term id and row, by row. */
    private final IntsRefBuilder occurrences = new IntsRefBuilder();
    /** By term id: its last row plus one, which removes an array's repeated elements. */
    private int[] lastRows = new int[0];

    private int rowCount;

    void appendRow(byte[] rowTerms) {
        BytesRef term = new BytesRef(rowTerms);
        for (int start = 0; start < rowTerms.length; start = term.offset + term.length) {
            term.offset = start + 1;
            term.length = Byte.toUnsignedInt(rowTerms[start]);
            int result = terms.add(term);
            int termId = result < 0 ? -result - 1 : result;
            lastRows = ArrayUtil.grow(lastRows, termId + 1);
            if (lastRows[termId] != rowCount + 1) {
                lastRows[termId] = rowCount + 1;
                occurrences.append(termId);
                occurrences.append(rowCount);
            }
        }
        rowCount++;
    }

    void writeBlock(IndexOutput output) throws IOException {
        int termCount = terms.size();
        int[] sortedIds = Arrays.copyOf(terms.sort(), termCount);
        int[] postingStarts = new int[termCount + 1];
        short[] postings = invertOccurrences(sortedIds, postingStarts);
        List<Column> columns = buildColumns(sortedIds, postingStarts, postings);

        output.writeInt(termCount);
        output.writeInt(columns.size());
        for (int start : postingStarts) {
            output.writeInt(start);
        }
        BytesRef term = new BytesRef();
        int termOffset = 0;
        output.writeInt(termOffset);
        for (int termId : sortedIds) {
            termOffset = Math.addExact(termOffset, terms.get(termId, term).length);
            output.writeInt(termOffset);
        }
        for (int slot : buildSlots(sortedIds)) {
            output.writeInt(slot);
        }
        for (Column column : columns) {
            output.writeInt(column.firstTerm());
            output.writeInt(column.endTerm());
        }
        for (Column column : columns) {
            writeShorts(column.ordinals(), output);
        }
        writeShorts(postings, output);
        for (int termId : sortedIds) {
            terms.get(termId, term);
            output.writeBytes(term.bytes, term.offset, term.length);
        }
    }

    private int[] buildSlots(int[] sortedIds) {
        int[] slots = new int[AttributeBlock.countSlots(sortedIds.length)];
        BytesRef term = new BytesRef();
        for (int ordinal = 0; ordinal < sortedIds.length; ordinal++) {
            int slot = AttributeBlock.getFirstSlot(terms.get(sortedIds[ordinal], term), slots.length);
            while (slots[slot] != 0) {
                slot = slot + 1 == slots.length ? 0 : slot + 1;
            }
            slots[slot] = ordinal + 1;
        }
        return slots;
    }

    /** Returns the rows by term ordinal, and fills {@code postingStarts} with each ordinal's first index. */
    private short[] invertOccurrences(int[] sortedIds, int[] postingStarts) {
        int[] positions = new int[sortedIds.length];
        for (int index = 0; index < occurrences.length(); index += 2) {
            positions[occurrences.intAt(index)]++;
        }
        for (int ordinal = 0; ordinal < sortedIds.length; ordinal++) {
            postingStarts[ordinal + 1] = postingStarts[ordinal] + positions[sortedIds[ordinal]];
            positions[sortedIds[ordinal]] = postingStarts[ordinal];
        }
        short[] postings = new short[occurrences.length() / 2];
        for (int index = 0; index < occurrences.length(); index += 2) {
            postings[positions[occurrences.intAt(index)]++] = (short) occurrences.intAt(index + 1);
        }
        return postings;
    }

    private List<Column> buildColumns(int[] sortedIds, int[] postingStarts, short[] postings) {
        List<Column> columns = new ArrayList<>();
        for (int firstTerm = 0; firstTerm < sortedIds.length; ) {
            int endTerm = findFieldEnd(sortedIds, firstTerm);
            int postingCount = postingStarts[endTerm] - postingStarts[firstTerm];
            if (postingCount <= rowCount && postingCount * COLUMN_DENSITY_DIVISOR >= rowCount) {
                Column column = new Column(firstTerm, endTerm, new short[rowCount]);
                if (fillColumn(column, postingStarts, postings)) {
                    columns.add(column);
                }
            }
            firstTerm = endTerm;
        }
        return columns;
    }

    /** Returns the first ordinal after {@code firstTerm} that has another field or type. */
    private int findFieldEnd(int[] sortedIds, int firstTerm) {
        BytesRef prefix = terms.get(sortedIds[firstTerm], new BytesRef());
        prefix.length = AttributeTerms.getPrefixLength(prefix);
        BytesRef term = new BytesRef();
        int ordinal = firstTerm + 1;
        while (ordinal < sortedIds.length && StringHelper.startsWith(terms.get(sortedIds[ordinal], term), prefix)) {
            ordinal++;
        }
        return ordinal;
    }

    /** Returns false if a row has several values. */
    private static boolean fillColumn(Column column, int[] postingStarts, short[] postings) {
        short[] ordinals = column.ordinals();
        Arrays.fill(ordinals, (short) -1);
        for (int term = column.firstTerm(); term < column.endTerm(); term++) {
            for (int index = postingStarts[term]; index < postingStarts[term + 1]; index++) {
                if (ordinals[postings[index]] >= 0) {
                    return false;
                }
                ordinals[postings[index]] = (short) (term - column.firstTerm());
            }
        }
        return true;
    }

    private static void writeShorts(short[] values, IndexOutput output) throws IOException {
        for (short value : values) {
            output.writeShort(value);
        }
    }

    @SuppressWarnings("ArrayRecordComponent")
    private record Column(int firstTerm, int endTerm, short[] ordinals) {}
}
