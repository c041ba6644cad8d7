package io.tidemark.controller.retention;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.proto.Pin;
import io.tidemark.api.proto.SetPin;
import io.tidemark.controller.proto.StateSnapshot;
import io.tidemark.controller.sequencer.SkipLog;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;

/** Pins and the GC horizon. Downtime that the timestamps skipped does not count against any retention period. */
public final class HistoryRetention {
    private static final int MAX_PIN_COUNT = 10_000;
    /** Each API key may hold this many even above the maximum, so that no other key can take them. */
    private static final int RESERVED_PINS_PER_KEY = 100;

    private static final long MAX_PIN_TTL_MS = TimeUnit.HOURS.toMillis(24);

    private final Map<String, Pin> pins = new TreeMap<>();
    private final SkipLog skips;
    private long gcHorizonTs;
    private long unpinnedHorizonTs;

    public HistoryRetention(StateSnapshot snapshot) {
        snapshot.getPinsList().forEach(pin -> pins.put(pin.getPinId(), pin));
        gcHorizonTs = snapshot.getView().getGcHorizonTs();
        skips = new SkipLog(snapshot);
    }

    public SkipLog getSkips() {
        return skips;
    }

    public void extendPins(long skipMicros) {
        pins.replaceAll((id, pin) ->
                pin.toBuilder().setExpiresTs(pin.getExpiresTs() + skipMicros).build());
    }

    /** Returns a timestamp that lies at least {@code retentionMicros} of running time before {@code ts}. */
    public long computeRetentionLimit(long ts, long retentionMicros) {
        return skips.getRunningTime().subtractAge(ts, retentionMicros);
    }

    public Pin setPin(SetPin command, long ts, long logTruncatedTs) {
        if (command.getTtlMs() < 0 || command.getTtlMs() > MAX_PIN_TTL_MS) {
            throw new TidemarkException(
                    ErrorCode.INVALID_REQUEST,
                    "ttl_ms must be from 0 to " + MAX_PIN_TTL_MS + ", but is " + command.getTtlMs());
        }
        Pin existing = pins.get(command.getPinId());
        Pin pin = Pin.newBuilder()
                .setPinId(command.getPinId())
                .setSnapshotTs(
                        command.getSnapshotTs() == 0 && existing != null
                                ? existing.getSnapshotTs()
                                : command.getSnapshotTs())
                .setExpiresTs(ts + TimeUnit.MILLISECONDS.toMicros(command.getTtlMs()))
                .setHoldsChanges(command.getHoldsChanges())
                .build();
        if (command.getTtlMs() == 0) {
            pins.remove(pin.getPinId());
            return pin;
        }
        if (pin.getSnapshotTs() < gcHorizonTs) {
            throw new TidemarkException(
                    ErrorCode.SNAPSHOT_EXPIRED,
                    "Cannot pin snapshot_ts " + pin.getSnapshotTs() + ": the oldest readable snapshot is "
                            + gcHorizonTs);
        }
        if (pin.getHoldsChanges() && pin.getSnapshotTs() < logTruncatedTs) {
            throw new TidemarkException(
                    ErrorCode.SNAPSHOT_EXPIRED,
                    "Cannot hold the changes after snapshot_ts " + pin.getSnapshotTs()
                            + ": the log is truncated through "
                            + logTruncatedTs + ". Pin a newer snapshot"
                            + (existing == null ? "" : ", and raise max_pinned_log_mib, which this pin exceeded"));
        }
        if (pin.getSnapshotTs() > ts) {
            throw new TidemarkException(
                    ErrorCode.INVALID_REQUEST,
                    "Cannot pin snapshot_ts " + pin.getSnapshotTs() + ": the latest timestamp is " + ts);
        }
        if (existing == null && pins.size() >= MAX_PIN_COUNT && !hasUnusedReservation(command.getOwnerSuffix())) {
            throw new TidemarkException(
                    ErrorCode.OVERLOADED,
                    "The cluster has its maximum of " + MAX_PIN_COUNT + " pins; release one first");
        }
        pins.put(pin.getPinId(), pin);
        return pin;
    }

    private boolean hasUnusedReservation(String ownerSuffix) {
        return pins.keySet().stream()
                        .filter(pinId -> pinId.endsWith(ownerSuffix))
                        .count()
                < RESERVED_PINS_PER_KEY;
    }

    public void advanceGcHorizon(long ts, long snapshotRetentionMicros) {
        pins.values().removeIf(pin -> pin.getExpiresTs() <= ts);
        long limitTs = computeRetentionLimit(ts, snapshotRetentionMicros);
        unpinnedHorizonTs = limitTs;
        for (Pin pin : pins.values()) {
            limitTs = Math.min(limitTs, pin.getSnapshotTs());
        }
        gcHorizonTs = Math.max(gcHorizonTs, limitTs);
    }

    /**
     * Returns {@code limitTs}, or the oldest snapshot below it whose changes a pin holds. A pin stops holding changes once
     * {@code exceedsLimit} is true of its snapshot.
     */
    public long holdChanges(long limitTs, LongPredicate exceedsLimit) {
        long heldTs = limitTs;
        for (Map.Entry<String, Pin> entry : pins.entrySet()) {
            Pin pin = entry.getValue();
            if (pin.getHoldsChanges() && pin.getSnapshotTs() < heldTs) {
                if (exceedsLimit.test(pin.getSnapshotTs())) {
                    entry.setValue(pin.toBuilder().setHoldsChanges(false).build());
                } else {
                    heldTs = pin.getSnapshotTs();
                }
            }
        }
        return heldTs;
    }

    public long getGcHorizonTs() {
        return gcHorizonTs;
    }

    /** Returns what the GC horizon would be without pins. */
    public long getUnpinnedHorizonTs() {
        return Math.max(gcHorizonTs, unpinnedHorizonTs);
    }

    public List<Pin> listPins() {
        return List.copyOf(pins.values());
    }

    public void writeSnapshot(StateSnapshot.Builder snapshot) {
        skips.writeSnapshot(snapshot.addAllPins(pins.values()));
    }
}
