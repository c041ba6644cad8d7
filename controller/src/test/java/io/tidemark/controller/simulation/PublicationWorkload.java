package io.tidemark.controller.simulation;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import io.tidemark.api.CollectionNames;
import io.tidemark.api.cluster.CollectionIdentity;
import io.tidemark.api.proto.Collection;
import io.tidemark.api.proto.Command;
import io.tidemark.api.proto.CreateCollection;
import io.tidemark.api.proto.PublishCollection;
import io.tidemark.api.proto.ShardReport;
import io.tidemark.controller.ControllerFixtures;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** Writers, reindexes, salvages, recoveries and drops of one name. Each can pause between its check and its action. */
final class PublicationWorkload {
    static final String NAME = "a";
    private static final int DOCUMENT_COUNT = 3;
    private static final long MAX_PAUSE_MICROS = 400_000;

    private final List<SimulatedNode> nodes;
    private final Scheduler scheduler;
    private final Invariants invariants;
    private final CollectionModel model;
    private final RandomGenerator random;

    PublicationWorkload(List<SimulatedNode> nodes, Scheduler scheduler, Invariants invariants, CollectionModel model) {
        this.nodes = nodes;
        this.scheduler = scheduler;
        this.invariants = invariants;
        this.model = model;
        this.random = scheduler.getRandom();
    }

    void writeDocument() {
        SimulatedNode node = pickNode();
        Collection collection = node.hasView() ? node.getView().findCollection(NAME) : null;
        if (collection != null) {
            appendRecord(collection, Map.of(random.nextInt(DOCUMENT_COUNT), random.nextInt()), () -> {});
        }
    }

    void startCommand() {
        SimulatedNode node = pickNode();
        if (!node.hasView()) {
            return;
        }
        Collection collection = node.getView().findCollection(NAME);
        if (collection == null) {
            node.submitCommand(ControllerFixtures.createCollection(NAME, 1), _ -> {});
            return;
        }
        long checkedTs = node.getView().getLatestCut().getTs();
        switch (random.nextInt(10)) {
            case 0 -> node.submitCommand(ControllerFixtures.dropCollection(collection.getId()), _ -> {});
            case 1, 2 ->
                createHiddenCollection(node, false, hidden -> {
                    model.expectedLineages.put(hidden.getId(), model.getLineage(collection));
                    publishLater(
                            createPublication(hidden).setIfIdentityTs(CollectionIdentity.getIdentityTs(collection)));
                });
            case 3, 4 ->
                createHiddenCollection(node, false, hidden -> {
                    model.loadDocuments(hidden, model.readDocuments(collection, checkedTs));
                    publishLater(createPublication(hidden).setIfUnchangedAfterTs(checkedTs));
                });
            default -> createHiddenCollection(node, true, copy -> startReindex(node, copy));
        }
    }

    /** A delayed request and its retry run the same step on two brokers. */
    private void startReindex(SimulatedNode node, Collection copy) {
        Collection original = node.getView().findCollection(NAME);
        if (original != null) {
            model.loadDocuments(copy, model.readDocuments(original, copy.getCreatedTs()));
            Command fence = Command.newBuilder().setFenceCopy(copy.getName()).build();
            for (SimulatedNode broker : List.of(pickNode(), pickNode())) {
                broker.submitCommand(
                        fence,
                        result -> runLater(
                                () -> runRound(broker, original, result.getCollection(), copy.getCreatedTs(), 3)));
            }
        }
    }

    private void runRound(SimulatedNode broker, Collection original, Collection copy, long afterTs, int roundCount) {
        long throughTs = broker.getView().getLatestCut().getTs();
        Map<Integer, Integer> copied = model.readDocuments(original, afterTs);
        Map<Integer, Integer> changed = Map.copyOf(Maps.filterEntries(
                model.readDocuments(original, throughTs),
                document -> !document.getValue().equals(copied.get(document.getKey()))));
        Runnable next = () -> {
            publishLater(createPublication(copy).setCopiedThroughTs(throughTs));
            if (roundCount > 1) {
                runLater(() -> runRound(broker, original, copy, throughTs, roundCount - 1));
            }
        };
        if (changed.isEmpty()) {
            next.run();
        } else {
            runLater(() -> appendRecord(copy, changed, next));
        }
    }

    private void createHiddenCollection(SimulatedNode node, boolean isCopy, Consumer<Collection> builder) {
        node.submitCommand(
                Command.newBuilder()
                        .setCreateCollection(CreateCollection.newBuilder()
                                .setName(CollectionNames.createHiddenName(NAME, random.nextLong()))
                                .setIsReindexed(isCopy)
                                .setTtlMs(60_000))
                        .build(),
                result -> builder.accept(result.getCollection()));
    }

    private static PublishCollection.Builder createPublication(Collection source) {
        return PublishCollection.newBuilder()
                .setCollectionId(source.getId())
                .setSourceName(source.getName())
                .setName(NAME)
                .setDropsPredecessor(true)
                .setCommitDeadlineTs(Long.MAX_VALUE);
    }

    private void publishLater(PublishCollection.Builder publication) {
        runLater(() -> pickNode()
                .submitCommand(
                        Command.newBuilder().setPublishCollection(publication).build(), _ -> {}));
    }

    private void appendRecord(Collection collection, Map<Integer, Integer> values, Runnable commitListener) {
        invariants.shardRecords.getFirst().add(0);
        model.records.add(new CollectionModel.LogRecord(collection, values, commitListener));
        reportShard();
    }

    /** Like a new leader of the shard, some reports do not list the collections of their records. */
    void reportShard() {
        SimulatedNode node = pickNode();
        if (!node.hasView() || node.getView().getLogShards().isEmpty()) {
            return;
        }
        int afterIndex = (int) node.getView().getLogShards().getFirst().getSequencedIndex();
        ShardReport.Builder report = ShardReport.newBuilder()
                .setLastIndex(model.records.size() - 1L)
                .setNextSequence(model.records.size())
                .setAfterIndex(afterIndex)
                .setPartitions(ByteString.copyFrom(new byte[] {1}));
        if (random.nextInt(10) > 0) {
            for (int index = afterIndex + 1; index < model.records.size(); index++) {
                report.putNextSequenceByCollection(
                        model.records.get(index).collection().getId(), index + 1L);
            }
        }
        node.reportShard(report.build());
    }

    private void runLater(Runnable action) {
        scheduler.scheduleWithin(random.nextBoolean() ? 1_000 : MAX_PAUSE_MICROS, action);
    }

    private SimulatedNode pickNode() {
        return nodes.get(random.nextInt(nodes.size()));
    }
}
