package io.tidemark.controller.leader;

import com.google.protobuf.ByteString;
import io.tidemark.api.proto.ShardReport;
import io.tidemark.controller.proto.Entry;
import io.tidemark.controller.proto.Request;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/** The shard reports and requests that wait for the next cut. */
final class PendingWork {
    private static final int MAX_ENTRY_COMMAND_BYTES = 4 << 20;

    private final Map<Integer, ShardReport> reportsByShard = new TreeMap<>();
    private final Deque<Waiter> commands = new ArrayDeque<>();
    private final List<Waiter> freshCutRequests = new ArrayList<>();
    private boolean hasUrgentRequest;

    record Waiter(Session session, Request request) {}

    /** An entry in flight. {@code commands} is parallel to the entry's commands. */
    record Proposal(long id, List<Waiter> commands, List<Waiter> freshCutRequests) {}

    void addReport(ShardReport report) {
        reportsByShard.merge(report.getShardId(), report, PendingWork::mergeReports);
    }

    void addCommand(Session session, Request request) {
        commands.add(new Waiter(session, request));
    }

    void addFreshCutRequest(Session session, Request request) {
        freshCutRequests.add(new Waiter(session, request));
        hasUrgentRequest |= request.getFreshCut().getIsUrgent();
    }

    /** Removes the reports that a cut has covered since they arrived. */
    void retainReports(Predicate<ShardReport> isUnsequenced) {
        reportsByShard.values().removeIf(isUnsequenced.negate());
    }

    /** May be too high, because a shard can report before it has seen the latest cut. */
    long countReportedEntries() {
        long entryCount = 0;
        for (ShardReport report : reportsByShard.values()) {
            entryCount += report.getLastIndex() - report.getAfterIndex();
        }
        return entryCount;
    }

    boolean hasDemand() {
        return hasUrgentRequest || !reportsByShard.isEmpty() || !commands.isEmpty();
    }

    Proposal drainInto(Entry.Builder entry) {
        entry.addAllShardReports(reportsByShard.values());
        reportsByShard.clear();
        List<Waiter> proposedCommands = new ArrayList<>();
        for (long byteCount = 0; byteCount < MAX_ENTRY_COMMAND_BYTES && !commands.isEmpty(); ) {
            Waiter waiter = commands.removeFirst();
            proposedCommands.add(waiter);
            entry.addCommands(waiter.request().getCommand());
            byteCount += waiter.request().getSerializedSize();
        }
        Proposal proposal = new Proposal(entry.getProposalId(), proposedCommands, List.copyOf(freshCutRequests));
        freshCutRequests.clear();
        hasUrgentRequest = false;
        return proposal;
    }

    private static ShardReport mergeReports(ShardReport first, ShardReport second) {
        if (first.getLastIndex() > second.getLastIndex()) {
            return mergeReports(second, first);
        }
        boolean extendsCoverage =
                first.getAfterIndex() < second.getAfterIndex() && second.getAfterIndex() <= first.getLastIndex();
        if (!extendsCoverage) {
            return second;
        }
        BitSet partitions = BitSet.valueOf(first.getPartitions().toByteArray());
        partitions.or(BitSet.valueOf(second.getPartitions().toByteArray()));
        return second.toBuilder()
                .setAfterIndex(first.getAfterIndex())
                .setMinBuiltTs(Math.min(first.getMinBuiltTs(), second.getMinBuiltTs()))
                .putAllNextSequenceByCollection(first.getNextSequenceByCollectionMap())
                .putAllNextSequenceByCollection(second.getNextSequenceByCollectionMap())
                .setPartitions(ByteString.copyFrom(partitions.toByteArray()))
                .build();
    }
}
