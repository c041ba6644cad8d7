package io.tidemark.indexer.checkpoint;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.google.common.collect.Sets;
import io.tidemark.api.cluster.ClusterView;
import io.tidemark.api.cluster.DamagedSegment;
import io.tidemark.api.cluster.RunningTime;
import io.tidemark.api.proto.Checkpoint;
import io.tidemark.node.Settings;
import io.tidemark.storage.ObjectStore;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the checkpoint that was the newest at the start of each minute, and its segments, for {@link
 * Settings#computeStoreCopyHold}. A copy of the store that begins within that minute then has all that {@code tidemark
 * recover} needs. Beyond {@link Settings#MAX_DENSE_COPY_HOLD}, it keeps one checkpoint of each {@link
 * Settings#SPARSE_COPY_HOLD_INTERVAL}, from whose segments the log completes a longer copy.
 *
 * <p>While damage is recorded, it also keeps every earlier checkpoint, with the segments that {@link DamageHold} selects.
 *
 * <p>The choice depends only on the keys and the view, so all indexers agree on it. Not thread-safe.
 */
final class CheckpointHold {
    private static final long INTERVAL_MICROS = TimeUnit.MICROSECONDS.convert(Settings.STORE_COPY_MARGIN);
    private static final long MAX_DENSE_MICROS = TimeUnit.MICROSECONDS.convert(Settings.MAX_DENSE_COPY_HOLD);
    private static final long SPARSE_INTERVAL_MICROS =
            TimeUnit.MICROSECONDS.convert(Settings.SPARSE_COPY_HOLD_INTERVAL);

    /** Most segments are in many checkpoints. */
    private final Interner<String> segmentKeyInterner = Interners.newWeakInterner();

    private final ObjectStore store;
    private final long durationMicros;
    private final Map<HeldCheckpoint, List<String>> segmentKeysByCheckpoint = new HashMap<>();

    /** @param damageHold null if all of its segments are held */
    private record HeldCheckpoint(String key, @Nullable DamageHold damageHold) {}

    CheckpointHold(ObjectStore store, Duration duration) {
        this.store = store;
        this.durationMicros = TimeUnit.MICROSECONDS.convert(duration);
    }

    /** Returns those of {@code checkpointKeys} that are held, for copies or because of damage. */
    Set<String> selectHeldKeys(List<String> checkpointKeys, ClusterView view) {
        Set<String> heldKeys =
                selectCheckpointKeys(checkpointKeys, view.getLatestCut().getTs(), RunningTime.fromView(view));
        String damageKey = Checkpoints.formatKey(DamagedSegment.listSegments(view).stream()
                .mapToLong(segment -> segment.damage().getDetectedTs())
                .max()
                .orElse(0));
        checkpointKeys.stream().filter(key -> key.compareTo(damageKey) < 0).forEach(heldKeys::add);
        return heldKeys;
    }

    /** A copy can outlast a skip of the timestamps, so the checkpoints before one are also held as if it had not happened. */
    Set<String> selectCheckpointKeys(List<String> checkpointKeys, long ts, RunningTime time) {
        Set<String> heldKeys = selectCheckpointKeys(checkpointKeys, ts);
        Map<String, String> keysByShiftedKey = new HashMap<>();
        for (String key : checkpointKeys) {
            keysByShiftedKey.put(Checkpoints.formatKey(ts - time.computeAgeMicros(Checkpoints.parseTs(key), ts)), key);
        }
        selectCheckpointKeys(List.copyOf(keysByShiftedKey.keySet()), ts)
                .forEach(key -> heldKeys.add(keysByShiftedKey.get(key)));
        return heldKeys;
    }

    /** Returns those of {@code checkpointKeys} that copies need at {@code ts}. The oldest stands in for the minutes before it. */
    Set<String> selectCheckpointKeys(List<String> checkpointKeys, long ts) {
        NavigableSet<String> keys = new TreeSet<>(checkpointKeys);
        Set<String> heldKeys = new HashSet<>();
        addIntervalKeys(keys, ts, INTERVAL_MICROS, Math.min(durationMicros, MAX_DENSE_MICROS), heldKeys);
        if (durationMicros > MAX_DENSE_MICROS) {
            addIntervalKeys(keys, ts, SPARSE_INTERVAL_MICROS, durationMicros, heldKeys);
        }
        return heldKeys;
    }

    private static void addIntervalKeys(
            NavigableSet<String> keys, long ts, long intervalMicros, long holdMicros, Set<String> heldKeys) {
        for (long startTs = ts - ts % intervalMicros;
                startTs > ts - holdMicros && !keys.isEmpty();
                startTs -= intervalMicros) {
            String key = Objects.requireNonNullElse(keys.floor(Checkpoints.formatKey(startTs)), keys.first());
            heldKeys.add(key);
            if (intervalMicros > INTERVAL_MICROS
                    && key.compareTo(Checkpoints.formatKey(Math.max(0, startTs - INTERVAL_MICROS))) < 0) {
                // The log may not reach back to such an old checkpoint, as after a restore, so each minute is held.
                long endTs = Math.min(ts, startTs + intervalMicros - 1);
                addIntervalKeys(keys, endTs, INTERVAL_MICROS, endTs - startTs, heldKeys);
            }
            if (key.equals(keys.first())) {
                return;
            }
        }
    }

    /**
     * Returns the object keys of the held segments.
     *
     * @param publicationKeys those of {@code keys} that {@link PublicationHold} selects
     */
    List<String> listSegmentKeys(List<String> keys, Set<String> publicationKeys, ClusterView view) throws IOException {
        Set<String> copyKeys = selectCheckpointKeys(keys, view.getLatestCut().getTs(), RunningTime.fromView(view));
        copyKeys.addAll(publicationKeys);
        Set<String> heldKeys = selectHeldKeys(keys, view);
        DamageHold damageHold = DamageHold.fromView(view);
        Set<HeldCheckpoint> heldCheckpoints = Sets.union(copyKeys, heldKeys).stream()
                .map(key -> new HeldCheckpoint(key, copyKeys.contains(key) ? null : damageHold))
                .collect(Collectors.toSet());
        segmentKeysByCheckpoint.keySet().retainAll(heldCheckpoints);
        for (HeldCheckpoint held : heldCheckpoints) {
            // A damaged checkpoint is read again, because it may be an unfinished copy.
            Checkpoint checkpoint =
                    segmentKeysByCheckpoint.containsKey(held) ? null : Checkpoints.readCheckpoint(store, held.key());
            if (checkpoint != null) {
                List<String> segmentKeys = held.damageHold() == null
                        ? Checkpoints.listSegmentKeys(checkpoint)
                        : damageHold.selectSegmentKeys(checkpoint);
                segmentKeysByCheckpoint.put(
                        held,
                        segmentKeys.stream().map(segmentKeyInterner::intern).toList());
            }
        }
        return segmentKeysByCheckpoint.values().stream()
                .flatMap(List::stream)
                .distinct()
                .toList();
    }
}
