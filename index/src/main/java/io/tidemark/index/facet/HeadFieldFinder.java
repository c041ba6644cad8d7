package io.tidemark.index.facet;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.tidemark.index.attribute.AttributeTerms;
import io.tidemark.index.attribute.KeyDictionary;
import io.tidemark.index.spi.Rows;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntPredicate;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.FixedBitSet;

/**
 * Searches a head for a field and type. Each chunk of rows gets a Bloom filter of their term prefixes on first use, so a later
 * search for an absent field reads no row. Thread-safe.
 */
final class HeadFieldFinder {
    private static final int CHUNK_ROW_COUNT = 1 << 11;
    private static final int FILTER_BIT_COUNT = 1 << 11;

    /** By head and chunk. An entry ends with its head. */
    private static final Cache<Rows, Map<Integer, ChunkFilter>> FILTERS =
            Caffeine.newBuilder().weakKeys().executor(Runnable::run).build();

    private HeadFieldFinder() {}

    /** Returns true if {@code predicate} holds for a row that has a term with {@code prefix}. */
    static boolean hasMatchingRow(Rows head, byte[] prefix, IntPredicate predicate, Runnable deadlineCheck) {
        Map<Integer, ChunkFilter> filters = FILTERS.get(head, _ -> new ConcurrentHashMap<>());
        for (int startRow = 0, rowCount = head.getRowCount(); startRow < rowCount; startRow += CHUNK_ROW_COUNT) {
            int endRow = Math.min(rowCount, startRow + CHUNK_ROW_COUNT);
            if (filters.computeIfAbsent(startRow, ChunkFilter::new).mayContain(head, endRow, prefix)) {
                for (int row = startRow; row < endRow; row++) {
                    if (predicate.test(row) && AttributeTerms.findTerm(head.getAttributeTerms(row), 0, prefix) >= 0) {
                        return true;
                    }
                }
            }
            deadlineCheck.run();
        }
        return false;
    }

    private static final class ChunkFilter {
        private final FixedBitSet bits = new FixedBitSet(FILTER_BIT_COUNT);
        private int nextRow;

        ChunkFilter(int startRow) {
            nextRow = startRow;
        }

        /** First adds the rows below {@code endRow} that the filter lacks. */
        synchronized boolean mayContain(Rows head, int endRow, byte[] prefix) {
            for (; nextRow < endRow; nextRow++) {
                byte[] terms = head.getAttributeTerms(nextRow);
                for (int start = 0; start < terms.length; start = AttributeTerms.findTermEnd(terms, start)) {
                    BytesRef termPrefix = new BytesRef(terms, start + 1, 0);
                    termPrefix.length = AttributeTerms.getPrefixLength(termPrefix);
                    bits.set(computeBit(termPrefix));
                }
            }
            return bits.get(computeBit(new BytesRef(prefix)));
        }

        private static int computeBit(BytesRef prefix) {
            return KeyDictionary.hashKey(prefix) & (FILTER_BIT_COUNT - 1);
        }
    }
}
