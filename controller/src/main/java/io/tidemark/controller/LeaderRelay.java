package io.tidemark.controller;

import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a stream to the leader through a follower while the direct stream is delayed in either direction: no cut arrives,
 * or the cuts do not acknowledge this node's pings. Time is counted in checks, so a pause of this process does not count.
 * Confined to the client's loop.
 */
final class LeaderRelay {
    static final long CHECK_INTERVAL_MICROS = 200_000;

    /** Over twice the interval of idle cuts. */
    private static final int MIN_TIMEOUT_CHECK_COUNT = 5;

    private static final int MAX_TIMEOUT_CHECK_COUNT = 80;
    /** Below the timeout, because each new relayed stream costs the leader a full view. */
    private static final int RECOVERED_CHECK_COUNT = 2;

    private final Function<String, WatchCall> callFactory;
    private @Nullable WatchCall call;
    private String directLeaderAddress = "";
    private long checkNumber;
    private long directDelayCheckCount;
    private long relayDelayCheckCount;
    private int timeoutCheckCount = MIN_TIMEOUT_CHECK_COUNT;
    private int followerIndex = ThreadLocalRandom.current().nextInt();

    /** @param callFactory opens a relayed stream through the member at an address */
    LeaderRelay(Function<String, WatchCall> callFactory) {
        this.callFactory = callFactory;
    }

    @Nullable
    WatchCall findCall() {
        return call;
    }

    void checkStreams(List<WatchCall> directCalls) {
        checkNumber++;
        directDelayCheckCount++;
        for (WatchCall directCall : directCalls) {
            if (directCall.takeLeaderContact()) {
                directLeaderAddress = directCall.getAddress();
                directDelayCheckCount = Math.min(directDelayCheckCount, directCall.measureDelay(checkNumber));
            }
        }
        if (directDelayCheckCount < (call == null ? MIN_TIMEOUT_CHECK_COUNT : RECOVERED_CHECK_COUNT)) {
            timeoutCheckCount = MIN_TIMEOUT_CHECK_COUNT;
            closeCall("the leader is reachable");
            return;
        }
        if (call != null) {
            checkRelayedCall(call);
        }
        if (call == null || call.isClosed()) {
            openCall(directCalls);
        }
    }

    private void checkRelayedCall(WatchCall relayedCall) {
        relayDelayCheckCount++;
        // A full view on the delayed direct stream moves the requests there, and only that of a new relay moves them
        // back.
        if (relayedCall.takeLeaderContact() && relayedCall.carriesRequests()) {
            relayDelayCheckCount = relayedCall.measureDelay(checkNumber);
            if (relayDelayCheckCount < RECOVERED_CHECK_COUNT && relayedCall.hasAcknowledgedPing()) {
                timeoutCheckCount = MIN_TIMEOUT_CHECK_COUNT;
            }
        }
        if (relayDelayCheckCount >= timeoutCheckCount) {
            // A large view may need longer, and all links may be slow.
            timeoutCheckCount = Math.min(2 * timeoutCheckCount, MAX_TIMEOUT_CHECK_COUNT);
            closeCall("its cuts are missing or late");
        }
    }

    private void openCall(List<WatchCall> directCalls) {
        // The former leader is the least likely to help, but it may have become a follower.
        List<String> addresses = directCalls.stream()
                .map(WatchCall::getAddress)
                .filter(address -> !address.equals(directLeaderAddress))
                .toList();
        directLeaderAddress = "";
        if (!addresses.isEmpty()) {
            call = callFactory.apply(addresses.get(Math.floorMod(followerIndex++, addresses.size())));
            relayDelayCheckCount = 0;
        }
    }

    void closeCall(String reason) {
        if (call != null) {
            call.closeCall(reason);
            call = null;
        }
    }
}
