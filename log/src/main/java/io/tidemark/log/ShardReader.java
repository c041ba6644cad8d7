package io.tidemark.log;

import io.grpc.Status;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.log.CompactedLogException;
import io.tidemark.api.proto.LogShard;
import io.tidemark.api.proto.ShardRange;
import io.tidemark.log.ConsumerEnvironment.Event;
import io.tidemark.log.ConsumerEnvironment.PageStream;
import io.tidemark.log.proto.Entry;
import io.tidemark.log.proto.EntryPage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads one shard's entries in order from a member that pushes them, usually before their cut arrives. It starts at a
 * random home member, and returns there unless a member names a better one, so that restarts do not collect all readers on
 * one member. It leaves a member whose entries differ from the cut. Confined to one thread.
 */
final class ShardReader implements AutoCloseable {
    private static final long SILENCE_TIMEOUT_MS = 300;
    private static final int MAX_TIMEOUT_DOUBLING_COUNT = 3;
    /** The least that an incomplete page must grow by within the longest timeout. */
    private static final long MIN_PROGRESS_BYTES = 32 << 10;
    /** After all members were too slow, the reader does not look for a faster one for this long. */
    private static final long SLOW_LINK_NANOS = TimeUnit.SECONDS.toNanos(10);

    private static final long FAILED_MEMBER_PENALTY_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final int MAX_SKIPPED_ENTRY_COUNT = 32;

    private final Supplier<LogShard> latestShard;
    private final RecordFilter filter;
    private final ConsumerEnvironment environment;
    private final MemberHealth health;
    private final int homeIndex;
    private final Queue<Entry> entries = new ArrayDeque<>();
    /** Selected entries of the current range that match it. */
    private final Queue<Entry> verifiedEntries = new ArrayDeque<>();

    private final Map<String, Long> failureNanos = new HashMap<>();
    /** The index above which each member last refused a new stream, because it had compacted the next entry. */
    private final Map<String, Long> refusedIndexesByMember = new HashMap<>();

    private LogShard shard;
    private int memberIndex;
    private String preferredMember = "";
    private int failureCount;
    private long slowLinkEndNanos;
    // Every entry through this index matches its range or is not needed.
    private long verifiedIndex = -1;
    // The sequence number that the entry after `verifiedIndex` must start with.
    private long expectedSequence;
    // Every entry above `verifiedIndex` and through this index is in `entries`.
    private long throughIndex = -1;
    private @Nullable PageStream stream;
    private long streamAfterIndex;
    private @Nullable Probe probe;

    /** A stream without entries, whose first page shows that {@code member} is reachable, and whether it has {@code neededIndex}. */
    private record Probe(String member, PageStream stream, long neededIndex) {}

    ShardReader(
            Supplier<LogShard> latestShard, RecordFilter filter, ConsumerEnvironment environment, MemberHealth health) {
        this.latestShard = latestShard;
        this.shard = latestShard.get();
        this.filter = filter;
        this.environment = environment;
        this.health = health;
        this.slowLinkEndNanos = environment.readNanos();
        this.homeIndex = environment.chooseMemberIndex(shard.getMembersCount());
        this.memberIndex = homeIndex;
    }

    /**
     * Returns the next selected entry of {@code range}, or null after its last one. Ranges must ascend.
     *
     * @throws TidemarkException if the member failed or was silent; the next call continues on another member
     */
    @Nullable
    Entry takeEntry(ShardRange range) throws InterruptedException {
        if (range.getAfterIndex() - throughIndex > MAX_SKIPPED_ENTRY_COUNT) {
            // Opening a new stream is cheaper than draining one empty page for each skipped entry.
            close();
        }
        throughIndex = Math.max(throughIndex, range.getAfterIndex());
        if (verifiedIndex <= range.getAfterIndex()) {
            verifiedIndex = range.getAfterIndex();
            expectedSequence = range.getFirstSequence();
        }
        boolean mayRedirect = true;
        while (true) {
            verifyEntries(range);
            if (!verifiedEntries.isEmpty() || verifiedIndex >= range.getLastIndex()) {
                return verifiedEntries.poll();
            } else {
                refreshMembers();
                if (mayRedirect && redirectToPreferredMember()) {
                    mayRedirect = false;
                } else {
                    leaveSuspectedMember();
                }
                receivePage(range);
            }
        }
    }

    /** Accepts all received entries of {@code range}, or none. Timestamps are derived from their sequence numbers. */
    private void verifyEntries(ShardRange range) {
        List<Entry> selected = new ArrayList<>();
        long endSequence = range.getFirstSequence() + range.getRecordCount();
        long sequence = expectedSequence;
        long index = verifiedIndex;
        while (!entries.isEmpty() && entries.element().getIndex() <= range.getLastIndex()) {
            Entry entry = entries.remove();
            if (entry.getIndex() <= index) {
                continue;
            }
            boolean continuesRange = entry.getFirstSequence() == sequence;
            index = entry.getIndex();
            sequence += entry.getRecordCount();
            boolean fitsRange = index == range.getLastIndex()
                    ? entry.getTerm() == range.getLastTerm() && sequence == endSequence
                    : entry.getTerm() <= range.getLastTerm() && sequence <= endSequence;
            if (!continuesRange || !fitsRange) {
                throw rejectEntries(
                        range,
                        "entry " + index + " of term " + entry.getTerm() + " with " + entry.getRecordCount()
                                + " records from sequence number " + entry.getFirstSequence());
            }
            if (!entry.getRecords().isEmpty()) {
                selected.add(entry);
            }
        }
        if (index < range.getLastIndex() && throughIndex >= range.getLastIndex()) {
            throw rejectEntries(range, "log without a batch at index " + range.getLastIndex());
        }
        verifiedEntries.addAll(selected);
        verifiedIndex = index;
        expectedSequence = sequence;
    }

    private TidemarkException rejectEntries(ShardRange range, String description) {
        entries.clear();
        throughIndex = verifiedIndex;
        return abandonMember(
                shard.getMembers(memberIndex),
                "its " + description + " does not match the cut's range, which has " + range.getRecordCount()
                        + " records from sequence number " + range.getFirstSequence() + " through entry "
                        + range.getLastIndex() + " of term " + range.getLastTerm());
    }

    private void refreshMembers() {
        String member = shard.getMembers(memberIndex);
        shard = latestShard.get();
        memberIndex = shard.getMembersList().indexOf(member);
        if (memberIndex < 0) {
            close();
            memberIndex = environment.chooseMemberIndex(shard.getMembersCount());
        }
    }

    /** After a failure of its own, the reader tries every member in turn instead, because all may be suspected wrongly. */
    private void leaveSuspectedMember() {
        String member = shard.getMembers(memberIndex);
        if (failureCount > 0 || hasPrefetchedEvent() || !health.isSuspected(member)) {
            return;
        }
        for (int offset = 1; offset < shard.getMembersCount(); offset++) {
            int index = (memberIndex + offset) % shard.getMembersCount();
            if (!health.isSuspected(shard.getMembers(index)) && !isPenalized(shard.getMembers(index))) {
                close();
                failureNanos.put(member, environment.readNanos());
                memberIndex = index;
                return;
            }
        }
    }

    private boolean hasPrefetchedEvent() {
        return stream != null && stream.hasEvent();
    }

    private boolean isPenalized(String member) {
        Long failedNanos = failureNanos.get(member);
        return failedNanos != null && environment.readNanos() - failedNanos < FAILED_MEMBER_PENALTY_NANOS;
    }

    private boolean redirectToPreferredMember() throws InterruptedException {
        boolean isReturningHome = preferredMember.isEmpty();
        String target = isReturningHome ? shard.getMembers(homeIndex % shard.getMembersCount()) : preferredMember;
        int targetIndex = shard.getMembersList().indexOf(target);
        if (targetIndex < 0 || targetIndex == memberIndex || health.isSlow(target)) {
            return false;
        }
        // Pages can always precede their cuts, so a return cannot wait for a moment without one.
        if (!isReturningHome && hasPrefetchedEvent()) {
            return false;
        }
        Long failedNanos = failureNanos.get(target);
        Long timeoutNanos = health.findTimeoutNanos(target);
        if (timeoutNanos != null && (failedNanos == null || timeoutNanos - failedNanos > 0)) {
            // The reply to a probe may be older than the other shard's timeout.
            cancelProbe();
            failureNanos.put(target, timeoutNanos);
        }
        if ((isReturningHome || failureNanos.containsKey(target)) && (isPenalized(target) || !probeMember(target))) {
            return false;
        }
        close();
        memberIndex = targetIndex;
        return true;
    }

    /**
     * Returns true once {@code member} has replied, and is preferred or caught up. Does not wait, because a silence timeout for
     * each shard would stall the consumer.
     */
    private boolean probeMember(String member) throws InterruptedException {
        if (probe == null || !probe.member().equals(member)) {
            cancelProbe();
            probe = new Probe(member, openStream(member, Long.MAX_VALUE), verifiedIndex);
        }
        long neededIndex = probe.neededIndex();
        Event event = probe.stream().pollEvent(0);
        if (event != null) {
            cancelProbe();
            failureNanos.put(member, environment.readNanos());
        }
        return event instanceof Event.Page(EntryPage page)
                && (member.equals(preferredMember) || page.getAppliedIndex() >= neededIndex);
    }

    private void cancelProbe() {
        if (probe != null) {
            probe.stream().cancelCall();
            probe = null;
        }
    }

    private PageStream openStream(String member, long afterIndex) {
        return environment.openStream(
                member,
                filter.toRequest()
                        .setShardId(shard.getId())
                        .setAfterIndex(afterIndex)
                        .build());
    }

    private void receivePage(ShardRange range) throws InterruptedException {
        String member = shard.getMembers(memberIndex);
        if (stream == null) {
            stream = openStream(member, throughIndex);
            streamAfterIndex = throughIndex;
        }
        // The timeout doubles after each round over all members, so that a member that is merely slow can reply.
        long timeoutMs =
                SILENCE_TIMEOUT_MS << Math.min(failureCount / shard.getMembersCount(), MAX_TIMEOUT_DOUBLING_COUNT);
        boolean isPrefetched = stream.hasEvent();
        long startNanos = environment.readNanos();
        switch (awaitEvent(stream, timeoutMs)) {
            case Event.Page(EntryPage page) -> {
                preferredMember = page.getPreferredMember();
                entries.addAll(page.getEntriesList());
                if (page.getThroughIndex() > throughIndex) {
                    throughIndex = page.getThroughIndex();
                    failureCount = 0;
                    if (!isPrefetched) {
                        health.recordAwaitedPage(member, environment.readNanos() - startNanos);
                    }
                }
            }
            case Event.End() -> close();
            case Event.Failure(Throwable cause) -> {
                TidemarkException failure = abandonMember(member, String.valueOf(cause.getMessage()));
                // An older stream may have failed at an entry that the reader has skipped since.
                if (Status.fromThrowable(cause).getCode() == Status.Code.OUT_OF_RANGE
                        && streamAfterIndex == throughIndex) {
                    refusedIndexesByMember.put(member, throughIndex);
                }
                throw isNextEntryCompacted()
                        ? new CompactedLogException(shard.getId(), range.getFirstCommitTs())
                        : failure;
            }
            case null -> {
                health.recordTimeout(member);
                throw abandonMember(member, "no entry within " + timeoutMs + " ms");
            }
        }
    }

    private boolean isNextEntryCompacted() {
        return shard.getMembersList().stream()
                .allMatch(member -> Objects.equals(refusedIndexesByMember.get(member), throughIndex));
    }

    /** Once every member has been tried, a page that is arriving may take longer than {@code timeoutMs}. */
    private @Nullable Event awaitEvent(PageStream pages, long timeoutMs) throws InterruptedException {
        long receivedBytes = pages.getReceivedBytes();
        Event event = pages.pollEvent(timeoutMs);
        if (event != null || pages.getReceivedBytes() == receivedBytes) {
            return event;
        }
        if (failureCount >= shard.getMembersCount() - 1) {
            slowLinkEndNanos = environment.readNanos() + SLOW_LINK_NANOS;
        } else if (environment.readNanos() - slowLinkEndNanos >= 0) {
            return null;
        }
        do {
            receivedBytes = pages.getReceivedBytes();
            event = pages.pollEvent(SILENCE_TIMEOUT_MS << MAX_TIMEOUT_DOUBLING_COUNT);
        } while (event == null && pages.getReceivedBytes() - receivedBytes >= MIN_PROGRESS_BYTES);
        return event;
    }

    private TidemarkException abandonMember(String member, String reason) {
        close();
        failureCount++;
        failureNanos.put(member, environment.readNanos());
        preferredMember = "";
        memberIndex = (memberIndex + 1) % shard.getMembersCount();
        return new TidemarkException(
                ErrorCode.UNAVAILABLE,
                "Cannot read log shard " + shard.getId() + " above index " + throughIndex + " from " + member + ": "
                        + reason);
    }

    /** Cancels the current stream. A later read opens another. */
    @Override
    public void close() {
        cancelProbe();
        if (stream != null) {
            stream.cancelCall();
            stream = null;
        }
    }
}
