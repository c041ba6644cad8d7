package io.tidemark.index.keyword.scan;

import static io.tidemark.index.keyword.postings.UncheckedMemory.ALL;
import static io.tidemark.index.keyword.postings.UncheckedMemory.toOffset;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import io.tidemark.index.keyword.postings.Gains;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.VectorSpecies;

/** Adds up columns in one unsigned byte for each row, with a table of each column's summands by frequency. */
final class ColumnKernels {
    /** A lookup in a wider vector takes several times as long without AVX-512 VBMI. */
    private static final VectorSpecies<Byte> BYTES = ByteVector.SPECIES_PREFERRED.length() > Integer.SIZE
            ? ByteVector.SPECIES_256
            : ByteVector.SPECIES_PREFERRED;

    /** The last entry stands for all higher frequencies. */
    static final int TABLE_SIZE = BYTES.length();

    private ColumnKernels() {}

    /** Writes {@code weight} times the gain of each frequency through {@code maxFrequency}, rounded up by at most 1. */
    static void fillTable(float weight, float norm, int maxFrequency, byte[] table) {
        int last = Math.min(maxFrequency, TABLE_SIZE - 1);
        for (int frequency = 1; frequency < last; frequency++) {
            table[frequency] = (byte) ((int) (weight * Gains.computeGain(frequency, norm)) + 1);
        }
        table[last] = (byte) ((int) (weight * Gains.computeGain(maxFrequency, norm)) + 1);
    }

    /** Adds the entry of each frequency at {@code address} to its row's sum. {@code rowCount} is a multiple of 64. */
    static void addColumn(long address, int rowCount, byte[] table, byte[] sums) {
        ByteVector summands = ByteVector.fromArray(BYTES, table, 0);
        for (int row = 0; row < rowCount; row += BYTES.length()) {
            ByteVector.fromMemorySegment(BYTES, ALL, toOffset(address + row), LITTLE_ENDIAN)
                    .min((byte) (TABLE_SIZE - 1))
                    .selectFrom(summands)
                    .add(ByteVector.fromArray(BYTES, sums, row))
                    .intoArray(sums, row);
        }
    }
}
