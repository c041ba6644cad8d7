package io.tidemark.index.attribute;

import io.tidemark.index.io.Columns;
import io.tidemark.index.io.MemoryReader;
import io.tidemark.index.io.PackedColumn;
import io.tidemark.index.memory.Prefetcher;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.NumericUtils;
import org.apache.lucene.util.StringHelper;

/** Distinct byte strings in unsigned order. The index of a key is its <i>ordinal</i>. Immutable. */
public sealed interface KeyDictionary {
    int size();

    /** Returns the ordinal of {@code key}, whose {@link #hashKey hash} is {@code hash}, or -1. */
    int findOrdinal(byte[] key, int hash);

    /** Calls {@link #findOrdinal} for each key. */
    default int[] findOrdinals(byte[][] keys, int[] hashes) {
        int[] ordinals = new int[keys.length];
        for (int i = 0; i < keys.length; i++) {
            ordinals[i] = findOrdinal(keys[i], hashes[i]);
        }
        return ordinals;
    }

    /** Replaces the content of {@code destination}. */
    void copyKey(int ordinal, BytesRefBuilder destination);

    /** Part of the file format. */
    static int hashKey(BytesRef key) {
        return StringHelper.murmurhash3_x86_32(key, 0);
    }

    /** The keys of integers, stored as numbers. */
    record Integers(PackedColumn values) implements KeyDictionary {
        @Override
        public int size() {
            return values.size();
        }

        @Override
        public int findOrdinal(byte[] key, int hash) {
            long value = NumericUtils.sortableBytesToLong(key, 0);
            int ordinal = countBelow(value);
            return ordinal < size() && values.getLong(ordinal) == value ? ordinal : -1;
        }

        public int countBelow(long value) {
            return value == Long.MIN_VALUE ? 0 : countThrough(value - 1);
        }

        public int countThrough(long value) {
            // One bound of most ranges is beyond all values.
            if (value < values.getLong(0)) {
                return 0;
            }
            return value >= values.getLong(size() - 1)
                    ? size()
                    : Columns.findFirst(0, size(), ordinal -> values.getLong(ordinal) > value);
        }

        @Override
        public void copyKey(int ordinal, BytesRefBuilder destination) {
            destination.growNoCopy(Long.BYTES);
            destination.setLength(Long.BYTES);
            NumericUtils.longToSortableBytes(values.getLong(ordinal), destination.bytes(), 0);
        }
    }

    /** @param buckets a linear-probing table of ordinals plus one, in which 0 is an empty bucket */
    record Strings(MemoryReader memoryReader, MemorySegment bytes, PackedColumn offsets, UnsignedColumn buckets)
            implements KeyDictionary {
        /** A key that finds this many buckets occupied is left to a binary search, so colliding keys cannot slow a merge. */
        public static final int MAX_PROBE_COUNT = 16;

        public static Strings readDictionary(PartReader reader) {
            MemorySegment bytes = reader.readPart();
            PackedColumn offsets = reader.readPackedColumn();
            return new Strings(
                    MemoryReader.forMemory(bytes),
                    bytes,
                    offsets,
                    reader.readColumn(UnsignedColumn.computeWidthBytes(offsets.size() - 1)));
        }

        static long computeFirstBucket(int hash, UnsignedColumn buckets) {
            return (Integer.toUnsignedLong(hash) * buckets.size()) >>> Integer.SIZE;
        }

        static long computeNextBucket(long bucket, UnsignedColumn buckets) {
            return bucket + 1 == buckets.size() ? 0 : bucket + 1;
        }

        @Override
        public int size() {
            return offsets.size() - 1;
        }

        @Override
        public int findOrdinal(byte[] key, int hash) {
            long bucket = computeFirstBucket(hash, buckets);
            for (int probe = 0; probe < MAX_PROBE_COUNT; probe++, bucket = computeNextBucket(bucket, buckets)) {
                int ordinal = buckets.getInt(bucket) - 1;
                if (ordinal < 0 || compareKey(ordinal, key) == 0) {
                    return ordinal;
                }
            }
            int ordinal = countBelow(key);
            return ordinal < size() && compareKey(ordinal, key) == 0 ? ordinal : -1;
        }

        /** First loads the buckets, then the offsets and then the bytes of all keys, so that the cache misses overlap. */
        @Override
        public int[] findOrdinals(byte[][] keys, int[] hashes) {
            // Most keys are in one of their first two buckets.
            long[] values = new long[2 * keys.length];
            for (int i = 0; i < keys.length; i++) {
                values[2 * i] = computeFirstBucket(hashes[i], buckets);
                values[2 * i + 1] = computeNextBucket(values[2 * i], buckets);
            }
            buckets.gatherValues(values, values, values.length);
            for (int i = 0; i < values.length; i++) {
                values[i] = offsets.getLong(Math.max(0, (int) values[i] - 1));
            }
            Prefetcher prefetcher = Prefetcher.getForThread();
            for (long offset : values) {
                prefetcher.addLine(bytes, offset);
            }
            prefetcher.loadLines();
            return KeyDictionary.super.findOrdinals(keys, hashes);
        }

        public int countBelow(byte[] key) {
            return Columns.findFirst(0, size(), index -> compareKey(index, key) >= 0);
        }

        private int compareKey(int ordinal, byte[] key) {
            return Arrays.compareUnsigned(
                    memoryReader.copyRange(bytes, offsets.getLong(ordinal), offsets.getLong(ordinal + 1)), key);
        }

        @Override
        public void copyKey(int ordinal, BytesRefBuilder destination) {
            memoryReader.copyRange(bytes, offsets.getLong(ordinal), offsets.getLong(ordinal + 1), destination);
        }
    }
}
