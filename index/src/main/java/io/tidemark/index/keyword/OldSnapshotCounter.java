package io.tidemark.index.keyword;

import org.apache.lucene.util.FixedBitSet;

/** Counts a segment's block from its postings, for a snapshot since which much of the block has changed. */
final class OldSnapshotCounter {
    private static final int SAMPLE_COUNT = 16;
    private static final int MIN_UNCOMMITTED_SAMPLE_COUNT = 2;

    private OldSnapshotCounter() {}

    static boolean hasManyUncommittedRows(BlockTerms terms) {
        if (terms.snapshotTs >= terms.block.rows.getMaxCommitTs()) {
            return false;
        }
        long uncommittedCount = 0;
        for (int sample = 0; sample < SAMPLE_COUNT; sample++) {
            uncommittedCount += getUncommittedBit(terms, sample * terms.rowCount / SAMPLE_COUNT);
        }
        return uncommittedCount >= MIN_UNCOMMITTED_SAMPLE_COUNT;
    }

    /** Removes the rows that committed after the snapshot from {@code rows}, and adds the others to {@code counts}. */
    static void countCommittedRows(BlockTerms terms, FixedBitSet rows, CollectionCounts counts) {
        SegmentBlock block = (SegmentBlock) terms.block;
        long[] words = rows.getBits();
        if (terms.snapshotTs < block.rows.getMaxCommitTs()) {
            for (int row = 0; row < terms.rowCount; row++) {
                words[row >>> 6] &= ~(getUncommittedBit(terms, row) << row);
            }
        }
        counts.documentCount += rows.cardinality();
        counts.totalLength += sumLengths(block, words);
        FixedBitSet termRows = new FixedBitSet(terms.rowCount);
        for (int term = 0; term < terms.getTermCount(); term++) {
            if (terms.getOrdinal(term) >= 0) {
                termRows.clear();
                block.addTermRows(terms.getOrdinal(term), termRows);
                counts.documentFrequencies[term] += FixedBitSet.intersectionCount(rows, termRows);
            }
        }
    }

    /** Has no branch, because rows are in id order and one would be mispredicted. */
    private static long getUncommittedBit(BlockTerms terms, int row) {
        return (terms.snapshotTs - terms.block.rows.getCommitTs(terms.block.toSourceRow(row))) >>> 63;
    }

    private static long sumLengths(SegmentBlock block, long[] words) {
        long totalLength = 0;
        for (int word = 0; word < words.length; word++) {
            for (long bits = words[word]; bits != 0; bits &= bits - 1) {
                totalLength += block.getLength(Long.SIZE * word + Long.numberOfTrailingZeros(bits));
            }
        }
        return totalLength;
    }
}
