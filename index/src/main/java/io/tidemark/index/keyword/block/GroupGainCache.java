package io.tidemark.index.keyword.block;

import io.tidemark.index.keyword.postings.GroupGains;
import io.tidemark.index.keyword.postings.LengthRange;
import io.tidemark.index.keyword.postings.MappedPostings;
import io.tidemark.index.keyword.postings.Postings;
import java.lang.ref.Reference;
import java.lang.ref.ReferenceQueue;
import java.lang.ref.WeakReference;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The {@link GroupGains} that searches of one block have computed. A miss costs one pass over the term's postings in the range.
 * Thread-safe: writers hold the budget's monitor, and a reader that misses a write only repeats work.
 */
public final class GroupGainCache {
    private static final Budget PROCESS_BUDGET = new Budget(Runtime.getRuntime().maxMemory() / 6);
    private static final @Nullable GroupGains[] @Nullable [] NO_TERMS = {};
    private static final int ENTRY_OVERHEAD_BYTES = 96;

    private final Budget budget;

    /** By counter index and range. */
    private @Nullable GroupGains[] @Nullable [] gainsByTerm = NO_TERMS;

    private @Nullable Reference<GroupGainCache> budgetKey;

    /** Bounds the bytes of several caches, by clearing those that have been filling for the longest time. */
    static final class Budget {
        private final long maxByteCount;
        private final SequencedMap<Reference<? extends GroupGainCache>, Long> byteCounts = new LinkedHashMap<>();
        private final ReferenceQueue<GroupGainCache> collectedKeys = new ReferenceQueue<>();
        private long totalByteCount;

        Budget(long maxByteCount) {
            this.maxByteCount = maxByteCount;
        }

        private void addBytes(GroupGainCache cache, long byteCount) {
            for (var key = collectedKeys.poll(); key != null; key = collectedKeys.poll()) {
                clearCache(key);
            }
            if (cache.budgetKey == null) {
                cache.budgetKey = new WeakReference<>(cache, collectedKeys);
            }
            byteCounts.merge(cache.budgetKey, byteCount, Long::sum);
            totalByteCount += byteCount;
            while (totalByteCount > maxByteCount) {
                clearCache(byteCounts.sequencedKeySet().getFirst());
            }
        }

        private void clearCache(Reference<? extends GroupGainCache> key) {
            totalByteCount -= Objects.requireNonNullElse(byteCounts.remove(key), 0L);
            GroupGainCache cache = key.get();
            if (cache != null) {
                cache.gainsByTerm = NO_TERMS;
            }
        }
    }

    GroupGainCache() {
        this(PROCESS_BUDGET);
    }

    GroupGainCache(Budget budget) {
        this.budget = budget;
    }

    /** Returns null unless gains that are valid for {@code normPerToken} are cached. */
    public @Nullable GroupGains findGains(Postings postings, LengthRange range, float normPerToken) {
        var terms = gainsByTerm;
        int term = postings.getCounterIndex();
        var ranges = term >= 0 && term < terms.length ? terms[term] : null;
        GroupGains gains = ranges == null ? null : ranges[range.index()];
        return gains != null && gains.isValidFor(normPerToken) ? gains : null;
    }

    /** As {@link #findGains}, but computes missing ones. The block has {@code rangeCount} ranges. */
    public GroupGains loadGains(MappedPostings postings, LengthRange range, int rangeCount, float normPerToken) {
        GroupGains gains = findGains(postings, range, normPerToken);
        if (gains == null) {
            gains = GroupGains.computeGains(postings, range, normPerToken);
            if (postings.getCounterIndex() != Postings.NO_COUNTER) {
                putGains(postings.getCounterIndex(), range.index(), rangeCount, gains);
            }
        }
        return gains;
    }

    private void putGains(int term, int rangeIndex, int rangeCount, GroupGains gains) {
        synchronized (budget) {
            long referenceCount = -gainsByTerm.length;
            if (term >= gainsByTerm.length) {
                gainsByTerm = Arrays.copyOf(gainsByTerm, Math.max(term + 1, gainsByTerm.length * 3 / 2));
            }
            referenceCount += gainsByTerm.length;
            var ranges = gainsByTerm[term];
            if (ranges == null) {
                ranges = new GroupGains[rangeCount];
                gainsByTerm[term] = ranges;
                referenceCount += rangeCount;
            }
            int entryBytes = ranges[rangeIndex] == null ? ENTRY_OVERHEAD_BYTES + gains.values().length : 0;
            ranges[rangeIndex] = gains;
            budget.addBytes(this, Integer.BYTES * referenceCount + entryBytes);
        }
    }
}
