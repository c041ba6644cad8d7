package io.tidemark.index.filter;

import static io.tidemark.index.filter.AttributeBlock.MAX_ROW_COUNT;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.protobuf.ByteString;
import io.tidemark.api.proto.Filter;
import io.tidemark.index.io.Columns;
import io.tidemark.index.memory.Prefetcher;
import io.tidemark.index.spi.Rows.RowFilter;
import io.tidemark.index.spi.Rows.RowRange;
import java.lang.foreign.MemorySegment;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/** Evaluates filters on a segment, whose rows are indexed in {@link AttributeBlock}s. */
public final class AttributeIndex {
    /** A smaller bitmap is built about as fast as it is found in the cache. */
    private static final int MIN_CACHED_ROW_COUNT = 1 << 11;

    /** A bitmap with fewer than one match in this many rows is cheap to rebuild from postings, and is not cached. */
    private static final int MAX_CACHED_ROWS_PER_MATCH = 256;

    /** The heap that a cache entry takes besides its bits and its filter, roughly. */
    private static final int ENTRY_OVERHEAD_BYTES = 256;

    /** Reading and encoding one row's attributes takes about as long as testing this many postings. */
    private static final int POSTINGS_PER_ROW_READ = 512;

    private static final int MAX_INTEGER_FIELD_COUNT = 32;

    private static final ByteString NO_MATCH_FILTER = Filter.newBuilder()
            .setOr(Filter.Children.getDefaultInstance())
            .build()
            .toByteString();

    private static final AtomicLong NEXT_INDEX_ID = new AtomicLong();
    /** Shared by the process. Entries of closed segments reference no file, and age out. */
    private static final Cache<CacheKey, Matches> BITMAPS = Caffeine.newBuilder()
            .maximumWeight(Runtime.getRuntime().maxMemory() / 16)
            .weigher((CacheKey key, Matches matches) ->
                    matches.bits().length() / Byte.SIZE + key.filter().size() + ENTRY_OVERHEAD_BYTES)
            .executor(Runnable::run)
            .build();

    private final long indexId = NEXT_INDEX_ID.getAndIncrement();
    private final AttributeBlock[] blocks;

    /** By block, and then the row count. */
    private final int[] firstRows;
    /** By field and block, filled on first use. A race only repeats a search: a record's final fields publish it safely. */
    private final Map<String, @Nullable IntegerTerms[]> integerFields = new ConcurrentHashMap<>();

    public AttributeIndex(MemorySegment data, int rowCount) {
        blocks = AttributeBlockDirectory.openBlocks(data, rowCount).toArray(AttributeBlock[]::new);
        firstRows = new int[blocks.length + 1];
        for (int block = 0; block < blocks.length; block++) {
            firstRows[block + 1] = firstRows[block] + blocks[block].getRowCount();
        }
    }

    private int findBlock(int row) {
        // Most segments have only full blocks.
        int first = row / MAX_ROW_COUNT;
        return first == blocks.length || row < firstRows[first + 1]
                ? first
                : Columns.findFirst(first, blocks.length, block -> row < firstRows[block + 1]);
    }

    /** Returns a filter that evaluates all of {@code range} on first use. */
    public RowFilter evaluateFilter(RowRange range, CompiledFilter filter) {
        return new BitmapFilter(range, filter);
    }

    /**
     * Returns true if reading the postings of a field in the blocks that overlap {@code bits} is faster than reading the
     * attributes of its rows. Bit 0 is {@code startRow}.
     */
    boolean isFasterThanRows(int startRow, FixedBitSet bits) {
        int rowCount = 0;
        for (int block = findBlock(startRow); firstRows[block] < startRow + bits.length(); block++) {
            rowCount += blocks[block].getRowCount();
        }
        return bits.cardinality() > rowCount / POSTINGS_PER_ROW_READ;
    }

    /** Calls {@link AttributeBlock#visitPostings} on each block that overlaps {@code bits}. Bit 0 is {@code startRow}. */
    void visitPostings(
            byte[] minimum,
            byte[] maximum,
            boolean isAscending,
            int startRow,
            FixedBitSet bits,
            Function<AttributeBlock, PostingVisitor> visitors) {
        for (int block = findBlock(startRow); firstRows[block] < startRow + bits.length(); block++) {
            blocks[block].visitPostings(
                    minimum, maximum, isAscending, bits, firstRows[block] - startRow, visitors.apply(blocks[block]));
        }
    }

    /** Calls {@link AttributeBlock#countRows} on each block that overlaps {@code bits}. Bit 0 is {@code startRow}. */
    void countRows(byte[] minimum, byte[] maximum, int startRow, FixedBitSet bits, CountVisitor visitor) {
        for (int block = findBlock(startRow); firstRows[block] < startRow + bits.length(); block++) {
            blocks[block].countRows(minimum, maximum, bits, firstRows[block] - startRow, visitor);
        }
    }

    /** Returns true if {@code predicate} holds for a row in {@code range} with a term of one field and type. */
    boolean hasMatchingRow(byte[] typePrefix, RowRange range, IntPredicate predicate) {
        for (int row = range.startRow(); row < range.endRow(); ) {
            int block = findBlock(row);
            int baseRow = firstRows[block];
            int endRow = Math.min(range.endRow(), baseRow + blocks[block].getRowCount());
            if (blocks[block].hasMatchingRow(
                    typePrefix, row - baseRow, endRow - baseRow, blockRow -> predicate.test(baseRow + blockRow))) {
                return true;
            }
            row = endRow;
        }
        return false;
    }

    private Matches findMatches(RowRange range, CompiledFilter compiled) {
        if (range.getRowCount() >= MAX_ROW_COUNT
                && compiled.condition() instanceof Condition.IntegerRange integers
                && !overlapsAnyBlock(integers, range)) {
            // An old segment has no recent rows, and a new bitmap would cost more than the rest of its search.
            return BITMAPS.get(
                    new CacheKey(indexId, range.startRow(), NO_MATCH_FILTER),
                    _ -> new Matches(new FixedBitSet(range.getRowCount()), 0));
        }
        if (range.getRowCount() < MIN_CACHED_ROW_COUNT || !compiled.isRepeated()) {
            return computeMatches(range, compiled.condition());
        }
        CacheKey key = new CacheKey(indexId, range.startRow(), compiled.serialized());
        Matches matches = BITMAPS.getIfPresent(key);
        if (matches == null) {
            matches = computeMatches(range, compiled.condition());
            if (matches.rowCount() >= range.getRowCount() / MAX_CACHED_ROWS_PER_MATCH
                    || !isSimple(compiled.condition())) {
                BITMAPS.put(key, matches);
            }
        }
        return matches;
    }

    /** Returns true if the cost of {@code condition} is one lookup and its matches. */
    private static boolean isSimple(Condition condition) {
        return condition instanceof Condition.AnyTerm any && any.values().length == 1;
    }

    private Matches computeMatches(RowRange range, Condition condition) {
        FixedBitSet bits = range.getRowCount() == 0 ? new FixedBitSet(0) : evaluateCondition(condition, range);
        return new Matches(bits, bits.cardinality());
    }

    private FixedBitSet evaluateCondition(Condition condition, RowRange range) {
        FixedBitSet bits = new FixedBitSet(range.getRowCount());
        switch (condition) {
            case Condition.And and -> {
                bits.set(0, bits.length());
                for (Condition child : and.children()) {
                    bits.and(evaluateCondition(child, range));
                }
            }
            case Condition.Not not -> {
                addMatches(not.child(), range, bits);
                bits.flip(0, bits.length());
            }
            case Condition.Or _, Condition.AnyTerm _, Condition.IntegerRange _ -> addMatches(condition, range, bits);
        }
        return bits;
    }

    private void addMatches(Condition condition, RowRange range, FixedBitSet bits) {
        switch (condition) {
            case Condition.AnyTerm any -> {
                for (byte[] value : any.values()) {
                    addTermRows(value, range, bits);
                }
            }
            case Condition.IntegerRange integers -> addIntegerRows(integers, range, bits);
            case Condition.Or or -> or.children().forEach(child -> addMatches(child, range, bits));
            case Condition.And _, Condition.Not _ -> bits.or(evaluateCondition(condition, range));
        }
    }

    private void addTermRows(byte[] value, RowRange range, FixedBitSet bits) {
        int firstBlock = findBlock(range.startRow());
        int lastBlock = findBlock(range.endRow() - 1);
        int hash = AttributeBlock.hashTerm(new BytesRef(value));
        Prefetcher prefetcher = Prefetcher.getForThread();
        for (int step = 0; step < AttributeBlock.LOOKUP_STEP_COUNT; step++) {
            for (int block = firstBlock; block <= lastBlock; block++) {
                blocks[block].prefetchTerm(hash, step, prefetcher);
            }
            prefetcher.loadLines();
        }
        for (int block = firstBlock; block <= lastBlock; block++) {
            int term = blocks[block].findTerm(value, hash);
            if (term >= 0) {
                addBlockRows(block, term, term + 1, range, bits);
            }
        }
    }

    private void addIntegerRows(Condition.IntegerRange condition, RowRange range, FixedBitSet bits) {
        IntFunction<IntegerTerms> termsByBlock = findIntegerTerms(condition);
        for (int block = findBlock(range.startRow()); block <= findBlock(range.endRow() - 1); block++) {
            IntegerTerms terms = termsByBlock.apply(block);
            int firstTerm = condition.minimum() == Long.MIN_VALUE
                    ? terms.firstTerm()
                    : terms.findFirstAbove(condition.minimum() - 1);
            int endTerm = terms.findFirstAbove(condition.maximum());
            if (firstTerm >= endTerm) {
                continue;
            }
            int firstBit = firstRows[block] - range.startRow();
            int rowCount = blocks[block].getRowCount();
            if (firstBit >= 0 && firstBit + rowCount <= bits.length()) {
                FixedBitSet.orRange(blocks[block].findIntegerRows(firstTerm, endTerm), 0, bits, firstBit, rowCount);
            } else {
                addBlockRows(block, firstTerm, endTerm, range, bits);
            }
        }
    }

    private boolean overlapsAnyBlock(Condition.IntegerRange condition, RowRange range) {
        IntFunction<IntegerTerms> termsByBlock = findIntegerTerms(condition);
        for (int block = findBlock(range.startRow()); block <= findBlock(range.endRow() - 1); block++) {
            IntegerTerms terms = termsByBlock.apply(block);
            if (terms.termCount() > 0
                    && terms.minimum() <= condition.maximum()
                    && condition.minimum() <= terms.maximum()) {
                return true;
            }
        }
        return false;
    }

    /** Returns the terms of the condition's field by block. */
    private IntFunction<IntegerTerms> findIntegerTerms(Condition.IntegerRange condition) {
        @Nullable IntegerTerms[] cached = integerFields.get(condition.field());
        @Nullable IntegerTerms[] fieldTerms = cached != null ? cached : new IntegerTerms[blocks.length];
        if (cached == null && integerFields.size() < MAX_INTEGER_FIELD_COUNT) {
            integerFields.put(condition.field(), fieldTerms);
        }
        return block -> {
            IntegerTerms terms = fieldTerms[block];
            if (terms == null) {
                terms = blocks[block].findIntegerTerms(condition);
                fieldTerms[block] = terms;
            }
            return terms;
        };
    }

    private void addBlockRows(int block, int firstTerm, int endTerm, RowRange range, FixedBitSet bits) {
        int baseRow = firstRows[block];
        blocks[block].addRows(
                firstTerm,
                endTerm,
                Math.max(0, range.startRow() - baseRow),
                Math.min(MAX_ROW_COUNT, range.endRow() - baseRow),
                bits,
                baseRow - range.startRow());
    }

    private record CacheKey(long indexId, int startRow, ByteString filter) {}

    private record Matches(FixedBitSet bits, int rowCount) {}

    private final class BitmapFilter implements RowFilter {
        private final RowRange range;
        private final CompiledFilter filter;
        /** A race only repeats the evaluation: the record's final fields publish it safely. */
        private @Nullable Matches matches;

        BitmapFilter(RowRange range, CompiledFilter filter) {
            this.range = range;
            this.filter = filter;
        }

        @Override
        public boolean test(int row) {
            return getBits().get(row - range.startRow());
        }

        @Override
        public int estimateRowCount() {
            return getMatches().rowCount();
        }

        @Override
        public FixedBitSet getBits() {
            return getMatches().bits();
        }

        private Matches getMatches() {
            Matches result = matches;
            if (result == null) {
                result = findMatches(range, filter);
                matches = result;
            }
            return result;
        }
    }
}
