package io.tidemark.cli;

import com.google.common.collect.SetMultimap;
import com.google.common.collect.TreeMultimap;
import io.tidemark.api.cluster.AcceptedLosses;
import io.tidemark.api.proto.Checkpoint;
import io.tidemark.api.proto.Collection;
import io.tidemark.api.proto.PartitionManifest;
import io.tidemark.cli.importer.BatchWriter;
import io.tidemark.cli.importer.CollectionImport;
import io.tidemark.cli.importer.ImportCounts;
import io.tidemark.cli.recovery.RecoveryPoint;
import io.tidemark.cli.recovery.StoredPartition;
import io.tidemark.client.Analyzer;
import io.tidemark.client.BrokerOptions;
import io.tidemark.client.CollectionSettings;
import io.tidemark.client.TidemarkClient;
import io.tidemark.indexer.checkpoint.Checkpoints;
import io.tidemark.server.identity.StoreOwnership;
import io.tidemark.storage.ObjectStore;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code tidemark recover}. */
@Command(
        name = "recover",
        description = "Copies the collections in the object store of a lost cluster into a new cluster.",
        sortOptions = false)
public final class RecoverCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec = CommandSpec.create();

    @Option(
            names = "--object-store",
            paramLabel = "LOCATION",
            required = true,
            description = "The lost cluster's; it is only read.")
    private String location = "";

    @Option(names = "--collection", paramLabel = "NAME", description = "Repeatable. Default: all collections.")
    private Set<String> collectionNames = new HashSet<>();

    @Option(
            names = "--latest",
            description = "Also recovers write requests that only some partitions have flushed, in part.")
    private boolean isLatest;

    @Option(names = "--catalog", paramLabel = "KEY", description = "The checkpoint to read. Default: the newest.")
    private String catalogKey = "";

    @Option(names = "--overwrite", description = "Writes into collections that exist, as after an interrupted run.")
    private boolean overwrites;

    @Option(
            names = "--temporary-directory",
            paramLabel = "DIR",
            description = "Holds one partition's rows and text at a time. Default: ${DEFAULT-VALUE}.")
    private Path temporaryDirectory = Path.of(System.getProperty("java.io.tmpdir"));

    @Mixin
    private BrokerOptions brokers = new BrokerOptions();

    private final Map<String, Long> rowCountsByCollection = new HashMap<>();
    private final SetMultimap<String, Integer> damagedPartitions = TreeMultimap.create();
    private boolean isSearchable = true;

    @Override
    public Integer call() throws IOException {
        if (StoreOwnership.isMissingDirectory(location)) {
            throw new IOException("--object-store " + location + " does not exist");
        }
        try (ObjectStore store = ObjectStore.open(location);
                TidemarkClient client = brokers.createInteractiveClient()) {
            Checkpoint backup = readBackup(store);
            List<RecoveryPoint> points = selectPoints(backup);
            if (!overwrites) {
                points.forEach(point -> checkAbsent(client, point.collection().getName()));
            }
            for (PartitionManifest manifest : backup.getManifestsList()) {
                copyPartition(store, manifest, points, client);
            }
            points.forEach(point -> printResult(point, backup));
            if (!damagedPartitions.isEmpty()) {
                printCompleteBackup(store, backup);
            }
            List<String> partialNames = points.stream()
                    .filter(point -> !point.isSnapshot())
                    .map(point -> point.collection().getName())
                    .toList();
            if (!isLatest && !partialNames.isEmpty()) {
                printMessage("error: the partitions of " + partialNames
                        + " have no snapshot in common, so some requests were"
                        + " recovered in part; send the printed ranges again from their source");
                return 1;
            }
        }
        return damagedPartitions.isEmpty() && isSearchable ? 0 : 1;
    }

    private Checkpoint readBackup(ObjectStore store) throws IOException {
        if (!catalogKey.isEmpty()) {
            List<String> keys = Checkpoints.listKeys(store);
            Checkpoint named = keys.contains(catalogKey) ? Checkpoints.readCheckpoint(store, catalogKey) : null;
            if (named == null) {
                throw new IOException("--catalog " + catalogKey + " is missing or damaged; the store has " + keys);
            }
            return named;
        }
        Checkpoint newest = Checkpoints.readNewest(
                store, key -> printMessage("warning: " + key + " is damaged; trying an older checkpoint"));
        if (newest == null) {
            throw new IOException("--object-store " + location + " has no checkpoint; pass the location that the"
                    + " lost cluster's indexers used. Release 0.3.0 wrote none");
        }
        return newest;
    }

    /**
     * A copy of a running cluster's store can lack segments of its newest backups. An older one has fewer writes in all
     * partitions, so the operator chooses.
     */
    private void printCompleteBackup(ObjectStore store, Checkpoint used) throws IOException {
        Set<String> storedKeys = Set.copyOf(store.listKeys(""));
        for (String key : Checkpoints.listKeys(store).reversed()) {
            Checkpoint backup = Checkpoints.readCheckpoint(store, key);
            List<String> segmentKeys = backup == null ? List.of() : Checkpoints.listSegmentKeys(backup);
            if (!segmentKeys.isEmpty() && storedKeys.containsAll(segmentKeys)) {
                if (!used.equals(backup)) {
                    printMessage("The store has all objects of another checkpoint. To recover that one instead,"
                            + " drop the recovered collections and pass --catalog " + key);
                }
                return;
            }
        }
    }

    private List<RecoveryPoint> selectPoints(Checkpoint backup) {
        Set<String> unknownNames = new TreeSet<>(collectionNames);
        backup.getCollectionsList().forEach(collection -> unknownNames.remove(collection.getName()));
        if (!unknownNames.isEmpty()) {
            throw new IllegalArgumentException("The checkpoint has no collection named " + unknownNames);
        }
        return backup.getCollectionsList().stream()
                .filter(collection -> collectionNames.isEmpty() || collectionNames.contains(collection.getName()))
                .map(collection -> isLatest
                        ? RecoveryPoint.findLatest(backup, collection)
                        : RecoveryPoint.findSnapshot(backup, collection))
                .toList();
    }

    private static void checkAbsent(TidemarkClient client, String name) {
        if (CollectionImport.findCollection(client, name) != null) {
            throw new IllegalArgumentException(
                    "Collection '" + name + "' exists in the target cluster, and recovery would"
                            + " replace its documents with older ones; check --url, or pass --overwrite");
        }
    }

    private void copyPartition(
            ObjectStore store, PartitionManifest manifest, List<RecoveryPoint> points, TidemarkClient client)
            throws IOException {
        int partition = manifest.getPartition();
        if (points.stream().noneMatch(point -> point.tsByPartition().containsKey(partition))) {
            return;
        }
        printMessage("Copying partition " + partition);
        try (StoredPartition source = new StoredPartition(temporaryDirectory);
                ImportCounts counts = new ImportCounts()) {
            source.loadManifest(store, manifest);
            for (RecoveryPoint point : points) {
                Long snapshotTs = point.tsByPartition().get(partition);
                if (snapshotTs == null) {
                    continue;
                }
                String name = point.collection().getName();
                Optional<IOException> damage = source.findDamage(point.collection(), snapshotTs);
                if (damage.isPresent()) {
                    printMessage("error: skipping partition " + partition + " of '" + name + "': " + damage.get());
                    damagedPartitions.put(name, partition);
                } else {
                    copyCollection(source, point.collection(), snapshotTs, client, counts);
                }
            }
        }
    }

    private void copyCollection(
            StoredPartition source, Collection collection, long snapshotTs, TidemarkClient client, ImportCounts counts)
            throws IOException {
        String name = collection.getName();
        BatchWriter writer = ImportCommand.createWriter(
                client, client, name, counts, ImportCommand.DEFAULT_BATCH_SIZE, ImportCommand.DEFAULT_CONCURRENCY);
        long earlierRowCount = counts.getRowCount();
        CollectionImport.Options options = new CollectionImport.Options(name, CollectionSettings.DEFAULT, false, null);
        try (CollectionImport target = new CollectionImport(client, options, writer, this::printMessage)) {
            int dimensionCount = collection.getVectorDimensionCount();
            target.requireSettings(CollectionSettings.DEFAULT
                    .withPartitions(collection.getPartitionCount())
                    .withAnalyzer(Analyzer.valueOf(collection.getAnalyzer().name()))
                    .withVectorDimensions(dimensionCount == 0 ? null : dimensionCount));
            source.readOperations(collection, snapshotTs, target::addOperation);
            writer.flushBatches();
            isSearchable &= target.finishImport();
        }
        rowCountsByCollection.merge(name, counts.getRowCount() - earlierRowCount, Long::sum);
    }

    private void printResult(RecoveryPoint point, Checkpoint backup) {
        List<Integer> lossPartitions = point.tsByPartition().keySet().stream()
                .filter(partition -> AcceptedLosses.findLatestLoss(backup.getManifests(partition), point.collection())
                        .isPresent())
                .sorted()
                .toList();
        String name = point.collection().getName();
        Set<Integer> missingPartitions = damagedPartitions.get(name);
        spec.commandLine()
                .getOut()
                .printf(
                        Locale.ROOT,
                        "Recovered %,d rows of '%s': every write through commit_ts %d (%s), %s%s%s%n",
                        rowCountsByCollection.getOrDefault(name, 0L),
                        name,
                        point.getCompleteThroughTs(),
                        Instant.EPOCH.plus(point.getCompleteThroughTs(), ChronoUnit.MICROS),
                        point.isSnapshot()
                                ? "and none after it"
                                : "and parts of those through " + point.getLostAfterTs(),
                        missingPartitions.isEmpty()
                                ? ""
                                : "; EXCEPT all documents of the damaged partitions " + missingPartitions,
                        lossPartitions.isEmpty()
                                ? ""
                                : "; EXCEPT what accept-loss had removed from partitions " + lossPartitions);
    }

    private void printMessage(String message) {
        spec.commandLine().getErr().println(message);
    }
}
