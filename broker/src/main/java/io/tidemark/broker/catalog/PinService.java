package io.tidemark.broker.catalog;

import com.google.common.base.Strings;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.cluster.ClusterId;
import io.tidemark.api.cluster.ControllerClient;
import io.tidemark.api.cluster.Epochs;
import io.tidemark.api.proto.Command;
import io.tidemark.api.proto.Pin;
import io.tidemark.api.proto.SetPin;
import io.tidemark.query.Deadline;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Explicit pins. A pin's id contains its snapshot and whether it holds changes, so that any broker can renew it without
 * a lookup. The controller checks the snapshot and the number of pins.
 */
public final class PinService {
    public static final long MAX_TTL_MS = Duration.ofDays(1).toMillis();
    private static final int CLUSTER_TAG_LENGTH = 8;
    private static final String CHANGES_MARKER = "-changes";
    private static final Pattern PIN_ID =
            Pattern.compile("([0-9]{1,16})(" + CHANGES_MARKER + ")?-([0-9a-f-]{36})(-[0-9a-f]{16})?");

    private final ControllerClient controller;

    public PinService(ControllerClient controller) {
        this.controller = controller;
    }

    /**
     * Without {@code snapshotTs}, pins a snapshot that holds every write acknowledged before the call.
     *
     * @param ownerSuffix ends the pin's id: empty, or '-' and an API key's id
     */
    public Pin createPin(
            OptionalLong snapshotTs, long ttlMs, boolean holdsChanges, String ownerSuffix, Deadline deadline) {
        String uuid = getClusterTag() + UUID.randomUUID().toString().substring(CLUSTER_TAG_LENGTH);
        String idSuffix = (holdsChanges ? CHANGES_MARKER : "") + "-" + uuid + ownerSuffix;
        while (true) {
            long pinnedTs = snapshotTs.orElseGet(() -> Futures.awaitController(controller.requestFreshCut(), deadline));
            try {
                return renewPin(pinnedTs + idSuffix, ttlMs, Long.MAX_VALUE, deadline);
            } catch (TidemarkException failure) {
                // A stall between the two calls can outlast a short snapshot_retention.
                if (snapshotTs.isPresent() || failure.getCode() != ErrorCode.SNAPSHOT_EXPIRED) {
                    throw failure;
                }
            }
        }
    }

    public Pin renewPin(String pinId, long ttlMs, long clientDeadlineTs, Deadline deadline) {
        Matcher matcher = PIN_ID.matcher(pinId);
        if (!matcher.matches()) {
            throw new TidemarkException(
                    ErrorCode.INVALID_REQUEST, "The pin id is malformed; pass the pin_id that POST /v1/pins returned");
        }
        // A pin of release 0.3.0 has no tag.
        if (ttlMs > 0
                && !matcher.group(3).startsWith(getClusterTag())
                && listPins(deadline).stream().noneMatch(pin -> pin.getPinId().equals(pinId))) {
            throw new TidemarkException(
                    ErrorCode.INVALID_REQUEST,
                    "Pin '" + pinId + "' was not issued by this cluster; check the broker's URL, or create a new pin");
        }
        long snapshotTs = Long.parseLong(matcher.group(1));
        if (ttlMs > 0) {
            Epochs.checkNotSkipped(controller.getView().getEpochHistory(), "snapshot_ts", snapshotTs);
        }
        SetPin.Builder setPin = SetPin.newBuilder()
                .setPinId(pinId)
                .setSnapshotTs(snapshotTs)
                .setHoldsChanges(matcher.group(2) != null)
                .setOwnerSuffix(Strings.nullToEmpty(matcher.group(4)))
                .setTtlMs(ttlMs);
        Command command = Command.newBuilder().setSetPin(setPin).build();
        return Commands.commitCommand(controller, command, clientDeadlineTs, deadline)
                .getPin();
    }

    /** The start of the cluster id begins a pin's UUID, because renewing another cluster's pin would create one here. */
    private String getClusterTag() {
        return ClusterId.fromCursorKey(controller.getView().getCursorKey())
                .text()
                .substring(0, CLUSTER_TAG_LENGTH);
    }

    public void releasePin(String pinId, long clientDeadlineTs, Deadline deadline) {
        renewPin(pinId, 0, clientDeadlineTs, deadline);
    }

    public List<Pin> listPins(Deadline deadline) {
        return Futures.awaitController(controller.getStatus(), deadline).getPinsList();
    }
}
