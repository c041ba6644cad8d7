package io.tidemark.index.filter;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.protobuf.ByteString;
import io.tidemark.api.AttributeTypes;
import io.tidemark.index.spi.Rows;
import io.tidemark.index.spi.Rows.RowRange;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntPredicate;
import org.apache.lucene.util.FixedBitSet;

/**
 * Searches the attributes that have no term in an {@link AttributeIndex}: all of a head's, and a segment's empty arrays. Each
 * chunk of rows gets a Bloom filter of their names and types on first use, so a later search for an absent field reads no row.
 * Thread-safe.
 */
final class UnindexedAttributes {
    private static final int CHUNK_ROW_COUNT = 1 << 11;
    private static final int FILTER_BIT_COUNT = 1 << 11;

    /** By source and chunk. An entry ends with its source. */
    private static final Cache<Rows, Map<Integer, ChunkFilter>> FILTERS =
            Caffeine.newBuilder().weakKeys().executor(Runnable::run).build();

    private UnindexedAttributes() {}

    /** Returns one of {@code types} that {@code name} has in a selected row of {@code range}, or {@code NONE}. */
    static int findAnyType(
            Rows rows, RowRange range, ByteString name, int types, IntPredicate isSelected, Runnable deadlineCheck) {
        Map<Integer, ChunkFilter> filters = FILTERS.get(rows, _ -> new ConcurrentHashMap<>());
        for (int startRow = range.startRow(), endRow; startRow < range.endRow(); startRow = endRow) {
            int chunkStart = startRow - startRow % CHUNK_ROW_COUNT;
            endRow = Math.min(range.endRow(), chunkStart + CHUNK_ROW_COUNT);
            ChunkFilter filter = filters.computeIfAbsent(chunkStart, ChunkFilter::new);
            if (filter.addRows(rows, endRow)) {
                deadlineCheck.run();
            }
            if (!filter.mayContain(name, types)) {
                continue;
            }
            for (int row = startRow; row < endRow; row++) {
                int type = isSelected.test(row) ? readType(rows, row, name) & types : AttributeTypes.NONE;
                if (type != AttributeTypes.NONE) {
                    return type;
                }
            }
            deadlineCheck.run();
        }
        return AttributeTypes.NONE;
    }

    private static int readType(Rows rows, int row, ByteString name) {
        AttributeIterator attributes = new AttributeIterator(rows.getAttributes(row));
        return attributes.advanceToName(name) ? attributes.getType() : AttributeTypes.NONE;
    }

    private static final class ChunkFilter {
        private final FixedBitSet bits = new FixedBitSet(FILTER_BIT_COUNT);
        private int nextRow;

        ChunkFilter(int startRow) {
            nextRow = startRow;
        }

        /** Returns false if the filter already had the rows below {@code endRow}. */
        synchronized boolean addRows(Rows rows, int endRow) {
            boolean isHead = rows.getAttributeIndex() == null;
            boolean hasNewRows = nextRow < endRow;
            for (; nextRow < endRow; nextRow++) {
                AttributeIterator attributes = new AttributeIterator(rows.getAttributes(nextRow));
                while (attributes.advanceAttribute()) {
                    if (isHead || attributes.isEmptyArray()) {
                        bits.set(computeBit(attributes.getName(), attributes.getType()));
                    }
                }
            }
            return hasNewRows;
        }

        synchronized boolean mayContain(ByteString name, int types) {
            for (int remainingTypes = types; remainingTypes != 0; remainingTypes &= remainingTypes - 1) {
                if (bits.get(computeBit(name, Integer.lowestOneBit(remainingTypes)))) {
                    return true;
                }
            }
            return false;
        }

        private static int computeBit(ByteString name, int type) {
            return (name.hashCode() + type * 0x9E3779B1) & (FILTER_BIT_COUNT - 1);
        }
    }
}
