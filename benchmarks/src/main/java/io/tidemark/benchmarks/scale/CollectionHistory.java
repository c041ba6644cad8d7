package io.tidemark.benchmarks.scale;

import io.tidemark.benchmarks.workload.Shard;
import io.tidemark.benchmarks.workload.StreamedWorkload;
import io.tidemark.benchmarks.workload.Tenant;
import io.tidemark.verifier.reference.StreamedReference;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Every version of a whole-corpus collection, generated again from the seed and from the commit records of all its replays. */
final class CollectionHistory {
    private static final int TICKETS_PER_PART = 256;

    /** @param upsert null for a delete */
    private record Change(long ticket, long commitTs, Tenant.@Nullable WritePlan upsert) {}

    private final long documentCount;
    private final Shard share;
    private final Tenant tenant;
    private final Map<Integer, List<Change>> changesByPart = new ConcurrentHashMap<>();

    private CollectionHistory(StreamedWorkload.Corpus corpus, Shard share) {
        this.share = share;
        documentCount = corpus.documentCount();
        tenant = Tenant.createWholeCorpus(corpus.seed(), documentCount);
    }

    /** Each part is in exactly one {@code share} of a count. */
    static List<StreamedReference.Part> listParts(List<CommitRecord> records, Shard share) {
        checkRecords(records.stream().map(CommitRecord::replay).toList());
        CollectionHistory history =
                new CollectionHistory(records.getFirst().replay().corpus(), share);
        records.parallelStream().forEach(history::addChanges);
        return IntStream.concat(
                        IntStream.range(0, Math.toIntExact(Math.ceilDiv(history.documentCount, TICKETS_PER_PART))),
                        history.changesByPart.keySet().stream().mapToInt(Integer::intValue))
                .filter(history::isInShare)
                .distinct()
                .<StreamedReference.Part>mapToObj(part -> visitor -> history.visitPart(part, visitor))
                .toList();
    }

    private static void checkRecords(List<CommitRecord.Replay> replays) {
        if (replays.stream().map(CommitRecord.Replay::corpus).distinct().count() != 1) {
            throw new IllegalArgumentException("expected the " + CommitRecord.FILE_SUFFIX
                    + " files of one whole-corpus collection beside the result files, but found " + replays);
        }
        replays.stream()
                .collect(Collectors.groupingBy(CommitRecord.Replay::startTime))
                .forEach((startTime, clients) -> {
                    List<Integer> indexes = clients.stream()
                            .map(replay -> replay.shard().index())
                            .sorted()
                            .toList();
                    int clientCount = clients.getFirst().shard().count();
                    if (!indexes.equals(IntStream.range(0, clientCount).boxed().toList())) {
                        throw new IllegalArgumentException("the replay with --start-time " + startTime + " has "
                                + CommitRecord.FILE_SUFFIX + " files of clients " + indexes + " of " + clientCount);
                    }
                });
    }

    private boolean isInShare(long part) {
        return part % share.count() == share.index();
    }

    private void addChanges(CommitRecord record) {
        StreamedWorkload workload = record.replay().createWorkload();
        record.commitTimestamps().forEach(commitTs -> {
            Tenant.WritePlan plan = workload.planWrite();
            if (commitTs != CommitRecord.NOT_COMMITTED) {
                addChange(new Change(plan.upsertedTicket(), commitTs, plan));
                addChange(new Change(plan.deletedTicket(), commitTs, null));
            }
        });
    }

    private void addChange(Change change) {
        if (change.ticket() != Tenant.NO_TICKET && isInShare(change.ticket() / TICKETS_PER_PART)) {
            changesByPart
                    .computeIfAbsent(
                            Math.toIntExact(change.ticket() / TICKETS_PER_PART),
                            _ -> Collections.synchronizedList(new ArrayList<>()))
                    .add(change);
        }
    }

    private void visitPart(int part, StreamedReference.VersionVisitor visitor) {
        List<Change> changes = new ArrayList<>(changesByPart.getOrDefault(part, List.of()));
        LongStream.range((long) part * TICKETS_PER_PART, documentCount)
                .limit(TICKETS_PER_PART)
                .forEach(ticket -> changes.add(new Change(
                        ticket,
                        StreamedReference.LOADED_TS,
                        new Tenant.WritePlan(ticket, 0, Tenant.NO_TICKET, 0, /* readYourWrite= */ false))));
        changes.sort(Comparator.comparingLong(Change::ticket).thenComparingLong(Change::commitTs));
        for (int i = 0; i < changes.size(); i++) {
            Change change = changes.get(i);
            boolean isReplaced = i + 1 < changes.size() && changes.get(i + 1).ticket() == change.ticket();
            Tenant.WritePlan upsert = change.upsert();
            if (upsert != null) {
                visitor.visitVersion(
                        change.commitTs(),
                        isReplaced ? changes.get(i + 1).commitTs() : Long.MAX_VALUE,
                        () -> tenant.generateUpsert(upsert));
            }
        }
    }
}
