package io.tidemark.controller.sequencer;

import io.tidemark.api.proto.AttributeGrowth;
import io.tidemark.api.proto.Cut;
import io.tidemark.api.proto.ShardRange;
import io.tidemark.api.proto.ShardReport;
import io.tidemark.controller.proto.StateSnapshot;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Voids a record if the records since its broker's check may have left no room for one of its patches. A consumer holds
 * only some partitions, so only the sequencer can decide that for the whole record. A needless conflict costs the broker
 * another check, so every bound here errs towards one. See journal/bugs/k2-request-commits-without-patch.md.
 */
public final class AttributeGrowthHistory {
    // These decide the content of cuts, so a change needs a new format version.
    private static final long RETENTION_MICROS = 60_000_000;
    private static final int MAX_RETAINED_WEIGHT = 1 << 20;
    private static final int MAX_COMPARED_WEIGHT = 1 << 16;
    /** The cost of a record, where each of its id hashes has weight 1. */
    private static final int RECORD_WEIGHT = 16;

    /** @param precedingSize the sum of the sizes of the collection's earlier items */
    private record Item(AttributeGrowth growth, long precedingSize) {
        long getTotalSize() {
            return precedingSize + growth.getSize();
        }
    }

    private final Deque<AttributeGrowth> growths = new ArrayDeque<>();
    /** By collection id, and then by commit timestamp. No inner map is empty. */
    private final Map<Long, NavigableMap<Long, Item>> itemsByCollection = new HashMap<>();

    private long retainedWeight;
    private long forgottenTs;

    public AttributeGrowthHistory(StateSnapshot snapshot) {
        snapshot.getAttributeGrowthsList().forEach(this::addGrowth);
        forgottenTs = snapshot.getForgottenGrowthTs();
    }

    /** Returns {@code cut}, which sequences {@code reports}, with its conflicts. */
    public Cut markConflicts(Cut cut, List<ShardReport> reports) {
        Cut.Builder marked = cut.toBuilder();
        for (ShardRange.Builder range : marked.getRangesBuilderList()) {
            CutLog.getReport(range, reports).getAttributeGrowthsList().forEach(growth -> sequenceGrowth(growth, range));
        }
        while (!growths.isEmpty()
                && (retainedWeight > MAX_RETAINED_WEIGHT
                        || growths.getFirst().getPosition() + RETENTION_MICROS < cut.getTs())) {
            removeOldestGrowth();
        }
        return marked.build();
    }

    /** Records that documents may have grown by an unknown size at {@code ts}. */
    public void invalidateChecksBefore(long ts) {
        forgottenTs = Math.max(forgottenTs, ts);
    }

    public void writeSnapshot(StateSnapshot.Builder snapshot) {
        snapshot.addAllAttributeGrowths(growths).setForgottenGrowthTs(forgottenTs);
    }

    private void sequenceGrowth(AttributeGrowth growth, ShardRange.Builder range) {
        long offset = growth.getPosition() - range.getFirstSequence();
        if (offset < 0) {
            return;
        }
        long commitTs = range.getFirstCommitTs() + offset;
        if (growth.getCollectionId() == 0) {
            invalidateChecksBefore(commitTs);
        } else if (growth.getCheckedTs() == 0 || hasHeadroom(growth)) {
            addGrowth(growth.toBuilder()
                    .clearCheckedTs()
                    .clearHeadroom()
                    .setPosition(commitTs)
                    .build());
        } else {
            range.addConflictTimestamps(commitTs);
        }
    }

    private boolean hasHeadroom(AttributeGrowth growth) {
        if (growth.getCheckedTs() < forgottenTs) {
            return false;
        }
        NavigableMap<Long, Item> concurrentItems = itemsByCollection
                .getOrDefault(growth.getCollectionId(), Collections.emptyNavigableMap())
                .tailMap(growth.getCheckedTs(), false);
        if (concurrentItems.isEmpty()) {
            return true;
        }
        // The growth of the whole collection nearly always fits, and then no ids are compared.
        long addedSize = concurrentItems.lastEntry().getValue().getTotalSize()
                - concurrentItems.firstEntry().getValue().precedingSize();
        long comparedWeight = 0;
        for (Item item : concurrentItems.values()) {
            if (addedSize <= growth.getHeadroom() || comparedWeight > MAX_COMPARED_WEIGHT) {
                break;
            }
            comparedWeight += Math.min(getWeight(growth), getWeight(item.growth()));
            addedSize -= sharesIdHash(growth, item.growth()) ? 0 : item.growth().getSize();
        }
        return addedSize <= growth.getHeadroom();
    }

    private static boolean sharesIdHash(AttributeGrowth left, AttributeGrowth right) {
        boolean isLeftShorter = left.getIdHashesCount() < right.getIdHashesCount();
        List<Integer> longerHashes = (isLeftShorter ? right : left).getIdHashesList();
        return (isLeftShorter ? left : right)
                .getIdHashesList().stream().anyMatch(hash -> Collections.binarySearch(longerHashes, hash) >= 0);
    }

    private static int getWeight(AttributeGrowth growth) {
        return RECORD_WEIGHT + growth.getIdHashesCount();
    }

    private void addGrowth(AttributeGrowth growth) {
        NavigableMap<Long, Item> items =
                itemsByCollection.computeIfAbsent(growth.getCollectionId(), _ -> new TreeMap<>());
        items.put(
                growth.getPosition(),
                new Item(
                        growth,
                        items.isEmpty() ? 0 : items.lastEntry().getValue().getTotalSize()));
        growths.add(growth);
        retainedWeight += getWeight(growth);
    }

    private void removeOldestGrowth() {
        AttributeGrowth growth = growths.removeFirst();
        NavigableMap<Long, Item> items = Objects.requireNonNull(itemsByCollection.get(growth.getCollectionId()));
        items.remove(growth.getPosition());
        if (items.isEmpty()) {
            itemsByCollection.remove(growth.getCollectionId());
        }
        retainedWeight -= getWeight(growth);
        invalidateChecksBefore(growth.getPosition());
    }
}
