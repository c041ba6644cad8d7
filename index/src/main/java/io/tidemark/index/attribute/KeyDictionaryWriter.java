package io.tidemark.index.attribute;

import java.io.IOException;
import java.lang.foreign.Arena;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.NumericUtils;

/** Writes a {@link KeyDictionary} from ascending keys. Nothing else may use the output until it finishes. */
final class KeyDictionaryWriter {
    private final PartWriter writer;
    private final boolean isInteger;
    private final Arena arena;

    /** The integers, or the offsets of the strings. */
    private final UnsignedColumn numbers;

    private final UnsignedColumn hashes;
    private int keyCount;

    KeyDictionaryWriter(PartWriter writer, boolean isInteger, long maxKeyCount, Arena arena) {
        this.writer = writer;
        this.isInteger = isInteger;
        this.arena = arena;
        numbers = UnsignedColumn.allocateColumn(arena, maxKeyCount + 1, Long.BYTES);
        hashes = UnsignedColumn.allocateColumn(arena, isInteger ? 0 : maxKeyCount, Integer.BYTES);
    }

    void appendKey(BytesRef key) throws IOException {
        if (isInteger) {
            numbers.setValue(keyCount, NumericUtils.sortableBytesToLong(key.bytes, key.offset));
        } else {
            writer.output.writeBytes(key.bytes, key.offset, key.length);
            numbers.setValue(keyCount + 1L, numbers.getLong(keyCount) + key.length);
            hashes.setValue(keyCount, KeyDictionary.hashKey(key));
        }
        keyCount = Math.incrementExact(keyCount);
    }

    int getKeyCount() {
        return keyCount;
    }

    void finishDictionary() throws IOException {
        if (isInteger) {
            writer.writePackedColumn(numbers, keyCount);
            return;
        }
        writer.finishPart();
        writer.writePackedColumn(numbers, keyCount + 1);
        UnsignedColumn buckets =
                UnsignedColumn.allocateColumn(arena, 2L * keyCount + 1, UnsignedColumn.computeWidthBytes(keyCount));
        for (int ordinal = 0; ordinal < keyCount; ordinal++) {
            long bucket = KeyDictionary.Strings.computeFirstBucket(hashes.getInt(ordinal), buckets);
            for (int probe = 0; probe < KeyDictionary.Strings.MAX_PROBE_COUNT; probe++) {
                if (buckets.getInt(bucket) == 0) {
                    buckets.setValue(bucket, ordinal + 1L);
                    break;
                }
                bucket = KeyDictionary.Strings.computeNextBucket(bucket, buckets);
            }
        }
        writer.writeColumn(buckets);
    }
}
