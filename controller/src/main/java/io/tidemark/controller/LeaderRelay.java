package io.tidemark.controller;

import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a stream to the leader through a follower while no leader sends cuts directly. Time is counted in checks, so a
 * pause of this process does not count. Confined to the client's loop.
 */
final class LeaderRelay {
    static final long CHECK_INTERVAL_MICROS = 200_000;

    /** Over twice the interval of idle cuts. */
    private static final int MIN_TIMEOUT_CHECK_COUNT = 5;

    private static final int MAX_TIMEOUT_CHECK_COUNT = 80;

    private final Function<String, WatchCall> callFactory;
    private @Nullable WatchCall call;
    private String directLeaderAddress = "";
    private int directSilenceCount;
    private int relaySilenceCount;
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
        directSilenceCount++;
        for (WatchCall directCall : directCalls) {
            if (directCall.takeLeaderContact()) {
                directLeaderAddress = directCall.getAddress();
                directSilenceCount = 0;
            }
        }
        if (directSilenceCount < MIN_TIMEOUT_CHECK_COUNT) {
            timeoutCheckCount = MIN_TIMEOUT_CHECK_COUNT;
            closeCall("the leader is reachable");
            return;
        }
        if (call != null && call.takeLeaderContact()) {
            relaySilenceCount = 0;
            timeoutCheckCount = MIN_TIMEOUT_CHECK_COUNT;
        } else if (call != null && ++relaySilenceCount >= timeoutCheckCount) {
            // A large view may need longer.
            timeoutCheckCount = Math.min(2 * timeoutCheckCount, MAX_TIMEOUT_CHECK_COUNT);
            closeCall("it relays no cuts");
        }
        if (call == null || call.isClosed()) {
            openCall(directCalls);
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
            relaySilenceCount = 0;
        }
    }

    void closeCall(String reason) {
        if (call != null) {
            call.closeCall(reason);
            call = null;
        }
    }
}
