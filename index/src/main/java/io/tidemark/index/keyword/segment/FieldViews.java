package io.tidemark.index.keyword.segment;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.RemovalCause;
import com.github.benmanes.caffeine.cache.Weigher;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.index.io.PackedColumn;
import io.tidemark.index.io.ProtectedRead;
import io.tidemark.index.keyword.block.FieldTerms;
import io.tidemark.index.keyword.postings.MappedPostings;
import io.tidemark.index.keyword.postings.Postings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.IntToLongFunction;
import java.util.stream.Stream;
import org.apache.lucene.store.ByteBuffersDataOutput;
import org.apache.lucene.store.ByteBuffersIndexOutput;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * Derives the field views of segments, and caches them and their postings for the process. A view has its own order of rows, by
 * their lengths in its fields, so a search prunes it as it does a stored block. No entry references a segment, so those of closed ones
 * hold no more than their weight until they age out. See journal/text-fields.md.
 */
public final class FieldViews {
    private static final long MAX_CACHE_BYTES = Runtime.getRuntime().maxMemory() / 8;
    private static final Duration MAX_IDLE_TIME = Duration.ofHours(1);
    private static final int MAX_RECENT_MASK_COUNT = 4;
    private static final int MAX_RECENT_COLLECTION_COUNT = 10_000;
    private static final int VIEW_OVERHEAD_BYTES = 2048;
    private static final int VIEW_BYTES_PER_ROW = 8;
    private static final int POSTINGS_OVERHEAD_BYTES = 288;

    /** Only limits the views. Each references its segment, and therefore belongs to {@link SegmentBlock#fieldViews}. */
    private static final Cache<ViewKey, ViewOwner> VIEWS = FieldViews.<ViewKey, ViewOwner>configureCache((_, owner) ->
                    Ints.saturatedCast(VIEW_OVERHEAD_BYTES + (long) VIEW_BYTES_PER_ROW * owner.rowCount()))
            .evictionListener(FieldViews::removeView)
            .build();

    private static final Cache<TermKey, Postings> POSTINGS = FieldViews.<TermKey, Postings>configureCache(
                    (key, postings) -> Ints.saturatedCast(POSTINGS_OVERHEAD_BYTES
                            + key.token().size()
                            + postings.estimateSizeBytes(/* isDerived= */ true)))
            .build();

    /** By collection id, the last few field masks that its searches have used. */
    private static final Cache<Long, List<Integer>> RECENT_MASKS = Caffeine.newBuilder()
            .maximumSize(MAX_RECENT_COLLECTION_COUNT)
            .expireAfterAccess(MAX_IDLE_TIME)
            .executor(Runnable::run)
            .build();

    private record ViewKey(long blockId, int fieldMask) {}

    private record ViewOwner(WeakReference<SegmentBlock> stored, int rowCount) {}

    record TermKey(long viewId, ByteString token) {}

    /** The sections of a {@link SegmentBlock} that depend on its lengths. */
    record RowLayout(PackedColumn rowEntries, PackedColumn rowsByRank, long totalLength) {}

    private FieldViews() {}

    private static <K, V> Caffeine<K, V> configureCache(Weigher<K, V> weigher) {
        return Caffeine.newBuilder()
                .maximumWeight(MAX_CACHE_BYTES)
                .weigher(weigher)
                .expireAfterAccess(MAX_IDLE_TIME)
                .executor(Runnable::run);
    }

    private static void removeView(@Nullable ViewKey key, @Nullable ViewOwner owner, RemovalCause cause) {
        SegmentBlock stored = Objects.requireNonNull(owner).stored().get();
        if (stored != null) {
            stored.fieldViews.remove(Objects.requireNonNull(key).fieldMask());
        }
    }

    public static void recordSearch(long collectionId, int fieldMask) {
        List<Integer> masks = RECENT_MASKS.get(collectionId, _ -> List.of());
        if (!masks.contains(fieldMask)) {
            RECENT_MASKS.put(
                    collectionId,
                    Stream.concat(Stream.of(fieldMask), masks.stream())
                            .limit(MAX_RECENT_MASK_COUNT)
                            .toList());
        }
    }

    /** Derives the views of a new block that recent searches of its collection would use, so that the next ones need not wait. */
    public static void prepareViews(long collectionId, SegmentBlock stored) {
        try {
            for (int fieldMask : Objects.requireNonNullElse(
                    RECENT_MASKS.policy().getIfPresentQuietly(collectionId), List.<Integer>of())) {
                var _ = getView(stored, fieldMask);
            }
        } catch (TidemarkException e) {
            // A lack of direct memory must not fail the segment, which serves other searches without the views.
            if (e.getCode() != ErrorCode.OVERLOADED) {
                throw e;
            }
        }
    }

    static SegmentBlock getView(SegmentBlock stored, int fieldMask) {
        SegmentBlock view = stored.fieldViews.computeIfAbsent(fieldMask, _ -> createView(stored, fieldMask));
        var _ = VIEWS.get(
                new ViewKey(stored.blockId, fieldMask),
                _ -> new ViewOwner(new WeakReference<>(stored), stored.getRowCount()));
        return view;
    }

    private static SegmentBlock createView(SegmentBlock stored, int fieldMask) {
        FieldTerms fields = new FieldTerms(stored, fieldMask);
        int[] lengths;
        // Running searches may wait for this view, so it must not wait for them.
        try (var _ = ProtectedRead.beginReadWithoutWaiting()) {
            lengths = fields.readLengths(stored.listRanges(Long.MAX_VALUE));
        }
        try (Arena arena = Arena.ofConfined()) {
            LengthOrder order = new LengthOrder(stored, lengths, arena);
            return new SegmentBlock(
                    stored,
                    fields,
                    new RowLayout(
                            packColumn(lengths.length, order::getRowEntry),
                            packColumn(lengths.length, order::fromRank),
                            order.getTotalLength()));
        }
    }

    private static PackedColumn packColumn(int size, IntToLongFunction values) {
        ByteBuffersDataOutput bytes = new ByteBuffersDataOutput();
        try (IndexOutput output = new ByteBuffersIndexOutput(bytes, "field view", "column")) {
            PackedColumn.writeColumn(size, values, /* isAscending= */ false, output);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return PackedColumn.openColumn(copyToNativeMemory(new BytesRef(bytes.toArrayCopy())));
    }

    static @Nullable Postings findPostings(TermKey key) {
        return POSTINGS.getIfPresent(key);
    }

    static void putPostings(TermKey key, Postings postings) {
        POSTINGS.put(key, postings);
    }

    /** The garbage collector frees the result, which has the padding that {@link MappedPostings} requires. */
    static MemorySegment copyToNativeMemory(BytesRef bytes) {
        try {
            return Arena.ofAuto()
                    .allocate((long) bytes.length + MappedPostings.PADDING_BYTES)
                    .copyFrom(MemorySegment.ofArray(bytes.bytes).asSlice(bytes.offset, bytes.length));
        } catch (OutOfMemoryError _) {
            // Running queries hold their postings even after the cache has evicted them.
            throw new TidemarkException(
                    ErrorCode.OVERLOADED,
                    "The reader has no direct memory left for 'search_fields'; retry, or shorten 'query'");
        }
    }
}
