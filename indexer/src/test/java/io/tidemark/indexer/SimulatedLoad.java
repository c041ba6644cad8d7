package io.tidemark.indexer;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import io.tidemark.api.CollectionNames;
import io.tidemark.api.Limits;
import io.tidemark.api.cluster.DamagedSegment;
import io.tidemark.api.cluster.Partitioning;
import io.tidemark.api.cluster.SegmentCollections;
import io.tidemark.api.log.Mutation;
import io.tidemark.api.proto.Collection;
import io.tidemark.api.proto.Command;
import io.tidemark.api.proto.CreateCollection;
import io.tidemark.api.proto.LoadPhase;
import io.tidemark.api.proto.LoadStatus;
import io.tidemark.api.proto.LoadTaskReport;
import io.tidemark.api.proto.Operation;
import io.tidemark.api.proto.PartitionManifest;
import io.tidemark.api.proto.PublishCollection;
import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.api.proto.StoredDocument;
import io.tidemark.api.proto.UpdateLoad;
import io.tidemark.index.segment.MergePolicy;
import io.tidemark.index.segment.Retention;
import io.tidemark.index.segment.SegmentWriter;
import io.tidemark.indexer.checkpoint.LoadCopy;
import io.tidemark.indexer.fake.FakeCluster;
import io.tidemark.indexer.store.ObjectKeys;
import io.tidemark.indexer.store.SegmentCache;
import io.tidemark.storage.ObjectStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/** The only worker of one bulk load. Each step finishes one task. */
final class SimulatedLoad {
    private final SimulatedController controller;
    private final SimulatedStore store;
    private final Path directory;
    private final List<Mutation> mutations = new ArrayList<>();
    private final UpdateLoad heartbeat;
    private LoadStatus status;
    private @Nullable Path backupDirectory;

    /** Starts a reindex of {@code source}, which must take no write until the load has ended. */
    SimulatedLoad(
            SimulatedController controller,
            SimulatedStore store,
            Path directory,
            Random random,
            Collection source,
            StoreModel model) {
        this.controller = controller;
        this.store = store;
        this.directory = directory;
        Collection copy = createCollection(
                CreateCollection.newBuilder()
                        .setName(CollectionNames.createHiddenName(source.getName(), 0))
                        .setIsReindexed(true),
                random);
        for (StoredDocument document : model.listDocuments(source.getId(), _ -> true, copy.getCreatedTs())) {
            Operation.Builder operation = Operation.newBuilder()
                    .setId(document.getId())
                    .setPartition(Partitioning.getPartition(copy, document.getId(), controller.getPartitionCount()))
                    .setIsDelete(document.getIsDeleted())
                    .setText(document.getText());
            if (document.hasVersion()) {
                operation.setVersion(document.getVersion());
            }
            long commitTs = document.getIsDeleted() ? copy.getCreatedTs() : document.getCommitTs();
            mutations.add(new Mutation(commitTs, copy.getId(), operation.build()));
        }
        heartbeat = createHeartbeat(copy);
        status = startBuilding();
    }

    /** The rows have commit timestamps from all of the cluster's past, as those of a reindex do. */
    SimulatedLoad(SimulatedController controller, SimulatedStore store, Path directory, Random random, int idCount) {
        this.controller = controller;
        this.store = store;
        this.directory = directory;
        Collection collection = createCollection(
                CreateCollection.newBuilder()
                        .setName(CollectionNames.createHiddenName(
                                "l" + controller.getLatestCut().getTs(), 0)),
                random);
        for (int document :
                random.ints(random.nextInt(2 * idCount), 0, idCount).distinct().toArray()) {
            ByteString id = FakeCluster.getId(document);
            Operation.Builder operation = Operation.newBuilder()
                    .setId(id)
                    .setPartition(Partitioning.getPartition(collection, id, controller.getPartitionCount()));
            if (random.nextBoolean()) {
                operation.setVersion(random.nextInt(60)).setIsDelete(random.nextInt(4) == 0);
            }
            if (!operation.getIsDelete()) {
                operation.setText(ByteString.copyFromUtf8("loaded " + document));
            }
            mutations.add(new Mutation(
                    1 + random.nextLong(collection.getCreatedTs()), collection.getId(), operation.build()));
        }
        heartbeat = createHeartbeat(collection);
        status = startBuilding();
    }

    private Collection createCollection(CreateCollection.Builder command, Random random) {
        command.setPartitionCount(1 + random.nextInt(controller.getPartitionCount()))
                .setTtlMs(Limits.LOAD_TTL_MS)
                .setLoadInputCount(1);
        return controller
                .submitCommand(Command.newBuilder().setCreateCollection(command).build())
                .join()
                .getCollection();
    }

    private static UpdateLoad createHeartbeat(Collection collection) {
        return UpdateLoad.newBuilder()
                .setCollectionId(collection.getId())
                .setWorkerId(1)
                .setMaxBuildCount(1)
                .build();
    }

    private LoadStatus startBuilding() {
        mutations.sort(Comparator.comparingLong(Mutation::commitTs));
        return submitUpdate(heartbeat);
    }

    /** Runs a reindex through its switch. */
    void finishReindex(StoreModel model) throws IOException {
        while (status.getCollection().getIsLoading()) {
            finishTask(model);
        }
        Collection copy = status.getCollection();
        PublishCollection.Builder publication = PublishCollection.newBuilder()
                .setCollectionId(copy.getId())
                .setSourceName(copy.getName())
                .setName(CollectionNames.getBaseName(copy.getName()))
                .setDropsPredecessor(true)
                .setCopiedThroughTs(controller.getLatestCut().getTs())
                .setCommitDeadlineTs(Long.MAX_VALUE);
        controller
                .submitCommand(
                        Command.newBuilder().setPublishCollection(publication).build())
                .join();
    }

    /** Makes the load copy its remaining segments to a backup. */
    void setBackupDirectory(Path backupDirectory) {
        this.backupDirectory = backupDirectory;
    }

    boolean isRunning() {
        return status.getPhase() != LoadPhase.LOAD_PUBLISHED
                && !controller.isCollectionDropped(heartbeat.getCollectionId());
    }

    void finishTask(StoreModel model) throws IOException {
        Collection collection = status.getCollection();
        if (DamagedSegment.listSegments(controller).stream()
                .anyMatch(segment -> SegmentCollections.containsId(segment.info(), collection.getId()))) {
            // The controller refuses the publication until the repair.
            return;
        }
        LoadTaskReport.Builder report = LoadTaskReport.newBuilder()
                .setPhase(status.getPhase())
                .setIndex(status.getOwnedIndexes(0))
                .setIsFinished(true);
        if (status.getPhase() == LoadPhase.LOAD_BUILDING) {
            uploadSegments(Partitioning.listPartitions(collection, controller.getPartitionCount())[report.getIndex()])
                    .forEach(report::setSegment);
        }
        status = submitUpdate(heartbeat.toBuilder().addReports(report).build());
        if (collection.getIsLoading() && !status.getCollection().getIsLoading()) {
            model.recordLoad(status.getCollection(), mutations);
            for (PartitionManifest manifest : controller.listManifests()) {
                model.verifySnapshots(manifest);
            }
        }
    }

    private List<SegmentInfo> uploadSegments(int partition) throws IOException {
        List<SegmentInfo> segments = new SegmentWriter(directory, SegmentCache.COMPONENTS)
                .flushMutations(
                        ObjectKeys.createSegmentName(status.getAttemptId(), partition, 1),
                        mutations.stream()
                                .filter(mutation -> mutation.operation().getPartition() == partition)
                                .toList(),
                        0,
                        status.getCollection().getCreatedTs(),
                        Retention.KEEP_ALL,
                        List.of(),
                        new MergePolicy.Merge(List.of(), true));
        store.putObjects(Maps.toMap(ObjectKeys.listKeys(segments), directory::resolve));
        if (backupDirectory != null) {
            try (ObjectStore backup = ObjectStore.open(backupDirectory.toString())) {
                for (SegmentInfo segment : segments) {
                    // A lost worker has left the first descriptor, and no object.
                    SegmentInfo abandoned = segment.toBuilder()
                            .setName(ObjectKeys.createSegmentName(status.getAttemptId(), partition, 0))
                            .build();
                    LoadCopy.writeDescriptor(backup, status.getCollection(), partition, abandoned, directory);
                    LoadCopy.writeDescriptor(backup, status.getCollection(), partition, segment, directory);
                }
                backup.putObjects(Maps.toMap(ObjectKeys.listKeys(segments), directory::resolve));
            }
        }
        return segments;
    }

    private LoadStatus submitUpdate(UpdateLoad update) {
        return controller
                .submitCommand(Command.newBuilder().setUpdateLoad(update).build())
                .join()
                .getLoadStatus();
    }
}
