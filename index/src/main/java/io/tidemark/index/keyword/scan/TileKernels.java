package io.tidemark.index.keyword.scan;

import static io.tidemark.index.keyword.postings.UncheckedMemory.ALL;
import static io.tidemark.index.keyword.postings.UncheckedMemory.toOffset;
import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.XOR;

import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorShape;
import jdk.incubator.vector.VectorShuffle;
import jdk.incubator.vector.VectorSpecies;

/**
 * Adds tiers to a 15-bit sum for each row of a range, in order to visit all rows with SIMD.
 *
 * <p>A <i>tile</i> has the sums of 256 rows as 8 <i>planes</i> of 32 shorts, and short i of plane j belongs to row {@code 8 * i +
 * j}. A plane thus takes one bit from each byte of a bitmap, without a shuffle or a broadcast. The shorts are stored as ints,
 * because a scalar addition to an int takes half as long. A {@code startRow} or {@code endRow} is a multiple of 256.
 *
 * <p>C2 boxes a vector that is passed to a helper of a large kernel, or that is carried by a loop and then is a call's receiver.
 */
final class TileKernels {
    static final int TILE_ROW_COUNT = 256;

    static final int PLANE_SHORTS = TILE_ROW_COUNT / Byte.SIZE;
    private static final int PLANE_INTS = PLANE_SHORTS / 2;
    private static final long LOW_INT = 0xFFFF_FFFFL;
    private static final long EVEN_SHORTS = 0x0000_FFFF_0000_FFFFL;
    private static final VectorSpecies<Short> SHORTS = ShortVector.SPECIES_PREFERRED.length() > Integer.SIZE
            ? ShortVector.SPECIES_512
            : ShortVector.SPECIES_PREFERRED;
    private static final int LANES = SHORTS.length();
    private static final VectorSpecies<Integer> INTS = SHORTS.withLanes(int.class);
    private static final VectorSpecies<Long> LONGS = SHORTS.withLanes(long.class);
    private static final VectorSpecies<Byte> BYTES =
            VectorSpecies.of(byte.class, VectorShape.forBitSize(Byte.SIZE * LANES));
    private static final VectorSpecies<Byte> LONG_BYTES = SHORTS.withLanes(byte.class);
    /** C2 repeats a broadcast at each use in a loop, unless it is combined with a loaded vector. */
    private static final int[] ZEROS = new int[PLANE_INTS];
    /** Moves the first short of each long to the first quarter, and so on. */
    private static final VectorShuffle<Short> TRANSPOSE =
            VectorShuffle.fromOp(SHORTS, lane -> 4 * lane % LANES + 4 * lane / LANES);

    private TileKernels() {}

    /** Replaces each posting with the index of its int in the tiles, and writes what it adds there to {@code addends}. */
    static void splitPostings(int[] postings, int count, int[] addends) {
        for (int i = 0; i < count; i += INTS.length()) {
            IntVector group = IntVector.fromArray(INTS, postings, i);
            group.lanewise(LSHR, Character.SIZE)
                    .lanewise(LSHL, group.add(group).and(Character.SIZE))
                    .intoArray(addends, i);
            group.and(0xFF00)
                    .lanewise(LSHR, 1)
                    .or(group.and(7).lanewise(LSHL, 4))
                    .or(group.lanewise(LSHR, 4).and(PLANE_INTS - 1))
                    .intoArray(postings, i);
        }
    }

    /** Masking an index with the array's length removes its bounds check. */
    static void addPostings(int[] indexes, int[] addends, int count, int[] tiles) {
        for (int i = 0; i < count; i++) {
            int addend = addends[i];
            tiles[indexes[i] & (tiles.length - 1)] += addend;
        }
    }

    /**
     * Copies the leading {@code rowCount} bytes to {@code pairs} in the order of the tiles: a short has the bytes for an even
     * plane and the next one.
     */
    static void transposeBytes(byte[] bytes, int rowCount, short[] pairs) {
        int vectorBytes = LONGS.vectorByteSize();
        for (int row = 0; row < rowCount; row += Byte.SIZE * LANES) {
            LongVector a = ByteVector.fromArray(LONG_BYTES, bytes, row).reinterpretAsLongs();
            LongVector b =
                    ByteVector.fromArray(LONG_BYTES, bytes, row + vectorBytes).reinterpretAsLongs();
            LongVector c = ByteVector.fromArray(LONG_BYTES, bytes, row + 2 * vectorBytes)
                    .reinterpretAsLongs();
            LongVector d = ByteVector.fromArray(LONG_BYTES, bytes, row + 3 * vectorBytes)
                    .reinterpretAsLongs();
            // Two rounds of swaps transpose the 4 by 4 shorts that the vectors have in each lane.
            LongVector lowAc = a.and(LOW_INT).or(c.lanewise(LSHL, Integer.SIZE));
            LongVector lowBd = b.and(LOW_INT).or(d.lanewise(LSHL, Integer.SIZE));
            LongVector highAc = a.lanewise(LSHR, Integer.SIZE).or(c.and(~LOW_INT));
            LongVector highBd = b.lanewise(LSHR, Integer.SIZE).or(d.and(~LOW_INT));
            LongVector lowSwap =
                    lowAc.lanewise(LSHR, Short.SIZE).lanewise(XOR, lowBd).and(EVEN_SHORTS);
            LongVector highSwap =
                    highAc.lanewise(LSHR, Short.SIZE).lanewise(XOR, highBd).and(EVEN_SHORTS);
            int index = ((row & -TILE_ROW_COUNT) >>> 1) + ((row >>> 3) & (PLANE_SHORTS - 1));
            lowAc.lanewise(XOR, lowSwap.lanewise(LSHL, Short.SIZE))
                    .reinterpretAsShorts()
                    .rearrange(TRANSPOSE)
                    .intoArray(pairs, index);
            lowBd.lanewise(XOR, lowSwap)
                    .reinterpretAsShorts()
                    .rearrange(TRANSPOSE)
                    .intoArray(pairs, index + PLANE_SHORTS);
            highAc.lanewise(XOR, highSwap.lanewise(LSHL, Short.SIZE))
                    .reinterpretAsShorts()
                    .rearrange(TRANSPOSE)
                    .intoArray(pairs, index + 2 * PLANE_SHORTS);
            highBd.lanewise(XOR, highSwap)
                    .reinterpretAsShorts()
                    .rearrange(TRANSPOSE)
                    .intoArray(pairs, index + 3 * PLANE_SHORTS);
        }
    }

    /** Adds {@code factor} times each unsigned byte that {@link #transposeBytes} has written. */
    static void addBytes(short[] pairs, int startRow, int endRow, int factor, int[] tiles) {
        ShortVector factors =
                IntVector.fromArray(INTS, ZEROS, 0).reinterpretAsShorts().or((short) factor);
        IntVector lowBytes = IntVector.fromArray(INTS, ZEROS, 0).or(0x00FF_00FF);
        for (int i = 0; i < (endRow - startRow) / 2; i += LANES) {
            IntVector pair = ShortVector.fromArray(SHORTS, pairs, i).reinterpretAsInts();
            int index = startRow / 2 + (i & -PLANE_SHORTS) + ((i & (PLANE_SHORTS - 1)) >>> 1);
            pair.and(lowBytes)
                    .reinterpretAsShorts()
                    .mul(factors)
                    .reinterpretAsInts()
                    .add(IntVector.fromArray(INTS, tiles, index))
                    .intoArray(tiles, index);
            pair.lanewise(LSHR, Byte.SIZE)
                    .and(lowBytes)
                    .reinterpretAsShorts()
                    .mul(factors)
                    .reinterpretAsInts()
                    .add(IntVector.fromArray(INTS, tiles, index + PLANE_INTS))
                    .intoArray(tiles, index + PLANE_INTS);
        }
    }

    /**
     * Adds the chunk's bitmaps and {@code 0x8000 - cutoff} to the sums of [startRow, endRow). It marks the rows whose high bit is
     * then set, which are those that reach their tile's cutoff.
     */
    static void markRows(int[] tiles, int startRow, int endRow, Chunk chunk) {
        long[] addresses = chunk.bitmapAddresses;
        short[] weights = chunk.bitmapWeights;
        IntVector highBits = IntVector.fromArray(INTS, ZEROS, 0).or(0x8000_8000);
        for (int row = startRow; row < endRow; row += Byte.SIZE * LANES) {
            // Sum j adds each weight times its bits shifted right by j. Modulo 2^16, plane j is sum j minus twice the
            // next one.
            ShortVector sum0 =
                    ShortVector.broadcast(SHORTS, (short) (Short.MIN_VALUE + chunk.cutoffs[(row - startRow) >>> 8]));
            ShortVector sum1 = sum0;
            ShortVector sum2 = sum0;
            ShortVector sum3 = sum0;
            ShortVector sum4 = sum0;
            ShortVector sum5 = sum0;
            ShortVector sum6 = sum0;
            ShortVector sum7 = sum0;
            ShortVector sum8 = sum0;
            for (int bitmap = 0; addresses[bitmap] != 0; bitmap++) {
                IntVector bits = ByteVector.fromMemorySegment(
                                BYTES, ALL, toOffset(addresses[bitmap] + (row >>> 3)), LITTLE_ENDIAN)
                        .convertShape(VectorOperators.B2S, SHORTS, 0)
                        .reinterpretAsInts();
                ShortVector weight = ShortVector.fromArray(SHORTS, weights, PLANE_SHORTS * bitmap);
                sum0 = weight.mul(bits.reinterpretAsShorts()).add(sum0);
                sum1 = weight.mul(bits.lanewise(LSHR, 1).reinterpretAsShorts()).add(sum1);
                sum2 = weight.mul(bits.lanewise(LSHR, 2).reinterpretAsShorts()).add(sum2);
                sum3 = weight.mul(bits.lanewise(LSHR, 3).reinterpretAsShorts()).add(sum3);
                sum4 = weight.mul(bits.lanewise(LSHR, 4).reinterpretAsShorts()).add(sum4);
                sum5 = weight.mul(bits.lanewise(LSHR, 5).reinterpretAsShorts()).add(sum5);
                sum6 = weight.mul(bits.lanewise(LSHR, 6).reinterpretAsShorts()).add(sum6);
                sum7 = weight.mul(bits.lanewise(LSHR, 7).reinterpretAsShorts()).add(sum7);
                sum8 = weight.mul(bits.lanewise(LSHR, 8).reinterpretAsShorts()).add(sum8);
            }
            int index = Chunk.getTileIndex(row);
            IntVector plane = IntVector.fromArray(INTS, tiles, index)
                    .reinterpretAsShorts()
                    .add(sum0)
                    .sub(sum1)
                    .sub(sum1)
                    .reinterpretAsInts();
            plane.intoArray(tiles, index);
            IntVector marks = plane.and(highBits);
            plane = IntVector.fromArray(INTS, tiles, index + PLANE_INTS)
                    .reinterpretAsShorts()
                    .add(sum1)
                    .sub(sum2)
                    .sub(sum2)
                    .reinterpretAsInts();
            plane.intoArray(tiles, index + PLANE_INTS);
            marks = plane.and(highBits).or(marks.lanewise(LSHR, 1));
            plane = IntVector.fromArray(INTS, tiles, index + 2 * PLANE_INTS)
                    .reinterpretAsShorts()
                    .add(sum2)
                    .sub(sum3)
                    .sub(sum3)
                    .reinterpretAsInts();
            plane.intoArray(tiles, index + 2 * PLANE_INTS);
            marks = plane.and(highBits).or(marks.lanewise(LSHR, 1));
            plane = IntVector.fromArray(INTS, tiles, index + 3 * PLANE_INTS)
                    .reinterpretAsShorts()
                    .add(sum3)
                    .sub(sum4)
                    .sub(sum4)
                    .reinterpretAsInts();
            plane.intoArray(tiles, index + 3 * PLANE_INTS);
            marks = plane.and(highBits).or(marks.lanewise(LSHR, 1));
            plane = IntVector.fromArray(INTS, tiles, index + 4 * PLANE_INTS)
                    .reinterpretAsShorts()
                    .add(sum4)
                    .sub(sum5)
                    .sub(sum5)
                    .reinterpretAsInts();
            plane.intoArray(tiles, index + 4 * PLANE_INTS);
            marks = plane.and(highBits).or(marks.lanewise(LSHR, 1));
            plane = IntVector.fromArray(INTS, tiles, index + 5 * PLANE_INTS)
                    .reinterpretAsShorts()
                    .add(sum5)
                    .sub(sum6)
                    .sub(sum6)
                    .reinterpretAsInts();
            plane.intoArray(tiles, index + 5 * PLANE_INTS);
            marks = plane.and(highBits).or(marks.lanewise(LSHR, 1));
            plane = IntVector.fromArray(INTS, tiles, index + 6 * PLANE_INTS)
                    .reinterpretAsShorts()
                    .add(sum6)
                    .sub(sum7)
                    .sub(sum7)
                    .reinterpretAsInts();
            plane.intoArray(tiles, index + 6 * PLANE_INTS);
            marks = plane.and(highBits).or(marks.lanewise(LSHR, 1));
            plane = IntVector.fromArray(INTS, tiles, index + 7 * PLANE_INTS)
                    .reinterpretAsShorts()
                    .add(sum7)
                    .sub(sum8)
                    .sub(sum8)
                    .reinterpretAsInts();
            plane.intoArray(tiles, index + 7 * PLANE_INTS);
            marks = plane.and(highBits).or(marks.lanewise(LSHR, 1));
            ((ByteVector) marks.lanewise(LSHR, Byte.SIZE)
                            .reinterpretAsShorts()
                            .convertShape(VectorOperators.S2B, BYTES, 0))
                    .intoArray(chunk.markedRows, (row - startRow) >>> 3);
        }
    }

    static void clearTiles(int[] tiles, int startRow, int endRow) {
        for (int i = startRow / 2; i < endRow / 2; i += INTS.length()) {
            IntVector.zero(INTS).intoArray(tiles, i);
        }
    }

    /** Returns a bit for each of the first {@code wordCount} longs of {@code bitmap} that is not 0. It reads up to 64 longs. */
    static long findNonzeroWords(byte[] bitmap, int wordCount) {
        long words = 0;
        for (int word = 0; word < wordCount; word += LONGS.length()) {
            words |= ByteVector.fromArray(LONG_BYTES, bitmap, Long.BYTES * word)
                            .reinterpretAsLongs()
                            .eq(0)
                            .toLong()
                    << word;
        }
        return ~words & (-1L >>> -wordCount);
    }
}
