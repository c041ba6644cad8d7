package io.tidemark.raft;

import com.google.common.util.concurrent.RateLimiter;
import io.tidemark.raft.proto.RunGenerations;
import java.io.IOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.ThreadLocalRandom;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One start of a member. It fences the earlier runs, which can outlive it: a hung machine resumes with its connections after its
 * DNS name has moved to another.
 *
 * <p>Each run has a generation. Every message carries it, with the highest that the sender knows of each member. A peer records a
 * starting run's generation before it reads its own status, and from then on ignores the requests and replies of lower ones, also
 * after a restart. So whatever an earlier run has contributed is within the bounds of the {@link RecoveryGuard}.
 *
 * <p>Generations are kept by address, because a wrong command line can give a node another member's id at first. Thread-safe.
 */
final class MemberRun {
    private static final Logger LOG = LoggerFactory.getLogger(MemberRun.class);
    /** Separates two runs that overtake the same generation. */
    private static final int MAX_GENERATION_STEP = 1_000_000;

    private final String groupName;
    private final String address;
    private final int memberId;
    private final long generation;
    private final KnownGenerations knownGenerations;
    private final RateLimiter warningRate = RateLimiter.create(0.1);
    private volatile boolean needsRestart;
    private volatile boolean hasStarted;

    /** @param knownGenerations shared by the runs of this member in this process */
    MemberRun(String groupName, String address, int memberId, KnownGenerations knownGenerations) {
        this.groupName = groupName;
        this.address = address;
        this.memberId = memberId;
        this.knownGenerations = knownGenerations;
        // The wall clock only saves a restart. A run with too low a generation learns that from its peers' statuses.
        generation = Math.max(
                ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()),
                knownGenerations.getGeneration(address)
                        + ThreadLocalRandom.current().nextInt(1, MAX_GENERATION_STEP));
        knownGenerations.recordGeneration(address, generation);
    }

    int getMemberId() {
        return memberId;
    }

    /** Returns 0 if no run of {@code memberAddress} is known. */
    long getLatestGeneration(String memberAddress) {
        return knownGenerations.getGeneration(memberAddress);
    }

    KnownGenerations getKnownGenerations() {
        return knownGenerations;
    }

    /** Call this once every peer has replied. An empty disk then gets the generations that they know. */
    void recordStart() {
        hasStarted = true;
        var _ = knownGenerations.storeGenerations();
    }

    RunGenerations buildGenerations() {
        return RunGenerations.newBuilder()
                .setSenderAddress(address)
                .setSenderGeneration(generation)
                .putAllLatest(knownGenerations.listGenerations())
                .build();
    }

    /**
     * Records the generations of a request. If the sender knows a later run of this member and still calls this process, then this
     * process has the address, and must start a run that overtakes the other.
     */
    void recordRequest(RunGenerations request) {
        recordGenerations(request);
        if (request.getLatestOrDefault(address, 0) > generation) {
            needsRestart = true;
        }
    }

    /** Records the generations of a request or a reply, and throws if its sender or this run is superseded. */
    void checkMessage(RunGenerations message) throws IOException {
        recordGenerations(message);
        if (message.getSenderGeneration() < getLatestGeneration(message.getSenderAddress())) {
            throw new IOException("A later process runs at " + message.getSenderAddress() + " in " + groupName);
        }
        if (isSuperseded()) {
            String description = "A later process has started as this member of " + groupName;
            // The higher generation that a starting run meets may be that of a stopped process with a later wall clock.
            if (hasStarted && warningRate.tryAcquire()) {
                LOG.warn("{}. If two processes advertise one address, stop one of them", description);
            }
            throw new IOException(description);
        }
    }

    private void recordGenerations(RunGenerations message) {
        message.getLatestMap().forEach(knownGenerations::recordGeneration);
    }

    private boolean isSuperseded() {
        return getLatestGeneration(address) > generation;
    }

    /** @param isStarting true while the guard waits for replies. The run has then done nothing, and may be the later one. */
    boolean needsRestart(boolean isStarting) {
        return needsRestart || (isStarting && isSuperseded());
    }
}
