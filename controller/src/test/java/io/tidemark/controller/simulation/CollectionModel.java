package io.tidemark.controller.simulation;

import static io.tidemark.api.cluster.CollectionIdentity.getIdentityTs;
import static io.tidemark.controller.simulation.Invariants.checkInvariant;

import io.tidemark.api.proto.Collection;
import io.tidemark.api.proto.Command;
import io.tidemark.api.proto.PublishCollection;
import io.tidemark.api.proto.ShardRange;
import io.tidemark.controller.proto.CommandId;
import io.tidemark.controller.proto.Entry;
import io.tidemark.controller.proto.Reply;
import io.tidemark.controller.state.ControllerState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/** The documents of all collections, derived from the committed entries, and the invariants of publications. */
final class CollectionModel {
    /** @param commitListener runs unless the record is void */
    record LogRecord(Collection collection, Map<Integer, Integer> values, Runnable commitListener) {}

    /** Parallel to shard 0 of {@link Invariants#shardRecords}. */
    final List<LogRecord> records = new ArrayList<>();
    /** By the id of a hidden collection: the lineage that its builder has seen under the name. */
    final Map<Long, Integer> expectedLineages = new HashMap<>();

    int reindexCount;
    int salvageCount;
    int recoveryCount;

    private final Map<Long, Collection> collectionsById = new HashMap<>();
    private final Map<String, Long> idsByName = new HashMap<>();
    private final Map<Long, NavigableMap<Long, Map<Integer, Integer>>> snapshotsById = new HashMap<>();
    /** A number that a reindex passes on, and that is new after each other creation or publication. */
    private final Map<Long, Integer> lineagesById = new HashMap<>();

    private final Map<Integer, Long> identitiesByLineage = new HashMap<>();
    private final Map<Long, Integer> lineagesByIdentity = new HashMap<>();
    private final Set<CommandId> executedIds = new HashSet<>();
    private int nextLineage;

    Map<Integer, Integer> readDocuments(Collection collection, long ts) {
        return snapshotsById.get(collection.getId()).floorEntry(ts).getValue();
    }

    /** Stands for the attachment of a bulk load's segments. */
    void loadDocuments(Collection collection, Map<Integer, Integer> documents) {
        snapshotsById.get(collection.getId()).put(0L, documents);
    }

    int getLineage(Collection collection) {
        return lineagesById.get(collection.getId());
    }

    void observeEntry(Entry entry, ControllerState.Transition transition) {
        for (ShardRange range : transition.changes().getCut().getRangesList()) {
            for (int index = 0; index < range.getRecordCount(); index++) {
                applyRecord(records.get((int) range.getFirstSequence() + index), range.getFirstCommitTs() + index);
            }
        }
        for (int index = 0; index < entry.getCommandsCount(); index++) {
            Reply reply = transition.replies().get(index);
            if (executedIds.add(entry.getCommands(index).getId()) && !reply.hasFailure()) {
                applyCommand(
                        entry.getCommands(index).getCommand(),
                        reply.getCommandResult().getCollection());
            }
        }
        Collection visible = collectionsById.get(idsByName.get(PublicationWorkload.NAME));
        if (visible != null) {
            int lineage = getLineage(visible);
            long identityTs = getIdentityTs(visible);
            checkInvariant(
                    "ReindexKeepsIdentity",
                    identitiesByLineage.computeIfAbsent(lineage, _ -> identityTs) == identityTs);
            checkInvariant(
                    "ReplacementChangesIdentity",
                    lineagesByIdentity.computeIfAbsent(identityTs, _ -> lineage) == lineage);
        }
    }

    private void applyRecord(LogRecord record, long commitTs) {
        Collection current = collectionsById.get(record.collection().getId());
        if (current != null && current.getPublishedTs() == record.collection().getPublishedTs()) {
            Map<Integer, Integer> documents = new HashMap<>(readDocuments(current, commitTs));
            documents.putAll(record.values());
            snapshotsById.get(current.getId()).put(commitTs, documents);
            record.commitListener().run();
        }
    }

    private void applyCommand(Command command, Collection result) {
        switch (command.getKindCase()) {
            case CREATE_COLLECTION -> {
                if (collectionsById.putIfAbsent(result.getId(), result) == null) {
                    idsByName.put(result.getName(), result.getId());
                    snapshotsById.put(result.getId(), new TreeMap<>(Map.of(0L, Map.of())));
                    lineagesById.put(result.getId(), nextLineage++);
                }
            }
            case DROP_COLLECTION ->
                idsByName.remove(collectionsById.remove(result.getId()).getName());
            case FENCE_COPY -> collectionsById.put(result.getId(), result);
            case PUBLISH_COLLECTION -> applyPublication(command.getPublishCollection(), result);
            default -> {}
        }
    }

    private void applyPublication(PublishCollection command, Collection published) {
        idsByName.remove(command.getSourceName());
        Collection predecessor = collectionsById.remove(idsByName.put(published.getName(), published.getId()));
        collectionsById.put(published.getId(), published);
        boolean isReindex = command.getCopiedThroughTs() != 0;
        if (isReindex || command.hasIfUnchangedAfterTs()) {
            checkInvariant(
                    isReindex ? "ReindexKeepsWrites" : "SalvageKeepsWrites",
                    predecessor != null
                            && readDocuments(published, Long.MAX_VALUE)
                                    .equals(readDocuments(predecessor, Long.MAX_VALUE)));
            reindexCount += isReindex ? 1 : 0;
            salvageCount += isReindex ? 0 : 1;
        }
        if (command.hasIfIdentityTs() && predecessor != null) {
            checkInvariant(
                    "RecoveryDropsOnlyWhatItSaw", getLineage(predecessor) == expectedLineages.get(published.getId()));
            recoveryCount++;
        }
        lineagesById.put(published.getId(), isReindex ? getLineage(predecessor) : nextLineage++);
    }
}
