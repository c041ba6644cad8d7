package io.tidemark.index.vector.search;

import io.tidemark.index.filter.PositionSet;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/** A filter's matches as a bitmap of a table's slots. */
sealed interface SlotMask {
    /** Sets at least {@code words[i]} to word {@code firstWord + i}, for each bit {@code i} of the result. The other words of {@code selection} are zero. */
    long readWords(int firstWord, long selection, long[] words);

    int countMatches();

    /** Returns a bit for each record, or null if all match or the table skips rows. The time follows the source's size. */
    static @Nullable ShiftedBits createInRowOrder(SourceMatches source) {
        SourceView view = source.view();
        if (!view.table().getOrder().hasConsecutiveRows()) {
            return null;
        }
        if (source.filter() != null) {
            return new ShiftedBits(source.filter().getBits(), view.startSlot());
        }
        if (view.collectionRows() == null) {
            return null;
        }
        // The slots of a head's embeddings are its rows.
        FixedBitSet bits = new FixedBitSet(view.endSlot());
        for (int row : view.collectionRows()) {
            bits.set(row);
        }
        return new ShiftedBits(bits, 0);
    }

    record ShiftedBits(FixedBitSet bits, int firstSlot) implements SlotMask {
        /** Returns the bits of the 64 slots from {@code 64 * wordIndex}, which are clear beyond the filter's range. */
        long getWord(int wordIndex) {
            int index = wordIndex - firstSlot / Long.SIZE;
            int shift = firstSlot % Long.SIZE;
            return shift == 0
                    ? getSourceWord(index)
                    : (getSourceWord(index) << shift) | (getSourceWord(index - 1) >>> -shift);
        }

        @Override
        public long readWords(int firstWord, long selection, long[] words) {
            if (firstSlot == 0 && firstWord + words.length <= bits.getBits().length) {
                System.arraycopy(bits.getBits(), firstWord, words, 0, words.length);
                return selection;
            }
            for (long remaining = selection; remaining != 0; remaining &= remaining - 1) {
                int index = Long.numberOfTrailingZeros(remaining);
                words[index] = getWord(firstWord + index);
            }
            return selection;
        }

        /** Estimates the share of blocks that have a match, from a sample. */
        double estimateBlockShare() {
            long[] words = bits.getBits();
            int sampleCount = Math.min(words.length, 32);
            int matchingCount = 0;
            for (int i = 0; i < sampleCount; i++) {
                matchingCount += words[(int) ((long) words.length * i / sampleCount)] == 0 ? 0 : 1;
            }
            return (matchingCount + 1.0) / (sampleCount + 1);
        }

        private long getSourceWord(int index) {
            long[] words = bits.getBits();
            return index >= 0 && index < words.length ? words[index] : 0;
        }

        @Override
        public int countMatches() {
            return bits.cardinality();
        }
    }

    record Positions(PositionSet positions) implements SlotMask {
        @Override
        public long readWords(int firstWord, long selection, long[] words) {
            return positions.readWords(firstWord, selection, words);
        }

        @Override
        public int countMatches() {
            return positions.getMemberCount();
        }
    }
}
