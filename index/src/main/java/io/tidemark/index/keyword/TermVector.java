package io.tidemark.index.keyword;

import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/**
 * A reusable copy of one row's terms. An entry has a term ordinal in its high 24 bits and a frequency in its low 8. A
 * term's frequency is the sum over its adjacent entries: any number of continuations, which count 255, then one final
 * entry, which counts less.
 */
final class TermVector {
    static final int CONTINUATION = 255;

    private static final VectorSpecies<Integer> INTS = IntVector.SPECIES_PREFERRED;

    /** One SIMD vector of zeros follows the entries. */
    int[] entries = new int[128];

    int entryCount;
    /** The row's token count. */
    int length;

    static int createEntry(int ordinal, int frequency) {
        return (ordinal << Byte.SIZE) | frequency;
    }

    static int getOrdinal(int entry) {
        return entry >>> Byte.SIZE;
    }

    static int getFrequency(int entry) {
        return entry & 0xFF;
    }

    static boolean isFinal(int entry) {
        return getFrequency(entry) != CONTINUATION;
    }

    /** The caller then sets the first {@code newEntryCount} entries. */
    void resize(int newEntryCount) {
        entries = Buffers.ensureCapacity(entries, newEntryCount + INTS.length());
        entryCount = newEntryCount;
        IntVector.zero(INTS).intoArray(entries, newEntryCount);
    }

    /** Returns the frequency of the term with {@code ordinal}, without a branch on any entry. */
    int findFrequency(int ordinal) {
        IntVector sums = IntVector.zero(INTS);
        for (int i = 0; i < entryCount; i += INTS.length()) {
            IntVector group = IntVector.fromArray(INTS, entries, i);
            sums = sums.add(
                    group.and(0xFF),
                    group.lanewise(VectorOperators.LSHR, Byte.SIZE).eq(ordinal));
        }
        return sums.reduceLanes(VectorOperators.ADD);
    }
}
