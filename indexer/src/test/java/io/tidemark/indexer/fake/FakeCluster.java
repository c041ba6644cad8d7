package io.tidemark.indexer.fake;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tidemark.api.cluster.Role;
import io.tidemark.api.log.Mutation;
import io.tidemark.api.proto.Operation;
import io.tidemark.api.proto.StoredDocument;
import io.tidemark.api.proto.WriteRecord;
import io.tidemark.index.partition.PartitionIndex;
import io.tidemark.index.partition.PartitionOptions;
import io.tidemark.index.partition.PartitionSnapshot;
import io.tidemark.index.segment.Retention;
import io.tidemark.index.stored.StoredTextComponent;
import io.tidemark.node.NodeConfig;
import io.tidemark.node.Settings;
import io.tidemark.testsupport.FakeController;
import io.tidemark.testsupport.FakeLog;
import io.tidemark.testsupport.Polling;
import io.tidemark.testsupport.ReservedPorts;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.awaitility.core.ConditionFactory;

/** A fake controller and log, a real object store, and a seeded workload with its expected results. */
public final class FakeCluster {
    public static final long COLLECTION_ID = 7;
    public static final int DOCUMENT_COUNT = 300;
    public static final long START_TS = 1000;
    public static final ConditionFactory AWAIT = Polling.createPoller(Duration.ofSeconds(60), Duration.ofMillis(10));

    private static final long MICROS_PER_RECORD = 1000;

    public final FakeLog log;
    public final FakeController controller;
    public final FaultyStore store;

    /** Makes {@link #writeRecords} also write patches and versions. */
    public boolean isWorkloadConditional;

    public boolean omitsPatches;

    public String backupLocation = "";

    private final Path directory;
    private final Random random = new Random(1);

    public FakeCluster(Path directory, int partitionCount) throws IOException {
        this(directory, new FakeController(partitionCount, START_TS));
    }

    public FakeCluster(Path directory, FakeController controller) throws IOException {
        this.directory = directory;
        this.controller = controller;
        this.log = new FakeLog(controller, MICROS_PER_RECORD);
        this.store = new FaultyStore(directory.resolve("store"));
    }

    public NodeConfig createConfig(String name, Role role) throws IOException {
        return new NodeConfig(
                name,
                Set.of(role),
                "zone",
                "127.0.0.1",
                ReservedPorts.reservePort(),
                0,
                directory.resolve(name),
                List.of(),
                directory.resolve("store").toString(),
                controller.getPartitionCount(),
                Settings.parseOverrides(
                        // A longer log_retention would hold replaced objects for copies of the store.
                        Map.of(
                                "log_retention",
                                "2m",
                                "flush_interval",
                                "100ms",
                                "scrub_interval",
                                "200ms",
                                "max_delta_row_count",
                                "500",
                                "backup_location",
                                backupLocation)));
    }

    public List<Integer> listPartitions() {
        return IntStream.range(0, controller.getPartitionCount()).boxed().toList();
    }

    public static ByteString getId(int document) {
        return ByteString.copyFromUtf8("d%04d".formatted(document));
    }

    public int getPartition(int document) {
        return document % controller.getPartitionCount();
    }

    /** Commits records of two operations each, and returns the last timestamp. */
    public long writeRecords(int recordCount) {
        for (int i = 0; i < recordCount; i++) {
            WriteRecord.Builder record = WriteRecord.newBuilder().setCollectionId(COLLECTION_ID);
            random.ints(0, DOCUMENT_COUNT).distinct().limit(2).forEach(document -> {
                Operation.Builder operation =
                        record.addOperationsBuilder().setId(getId(document)).setPartition(getPartition(document));
                if (isWorkloadConditional && !omitsPatches && random.nextInt(3) == 0) {
                    operation.setIsPatch(true);
                    return;
                }
                if (isWorkloadConditional && random.nextBoolean()) {
                    operation.setVersion(random.nextLong(log.getLatestTs() / 100 + 2));
                }
                if (random.nextInt(5) == 0) {
                    operation.setIsDelete(true);
                } else {
                    operation.setText(
                            ByteString.copyFromUtf8("ticket w" + random.nextInt(4) + " x" + random.nextInt(99)));
                }
            });
            log.commitRecord(record.build());
        }
        return log.getLatestTs();
    }

    /** Returns the live documents by id ascending. */
    public List<StoredDocument> listDocuments(long snapshotTs) {
        Map<String, StoredDocument> documents = new TreeMap<>();
        Map<String, Long> versions = new HashMap<>();
        for (Mutation mutation : log.listMutations(0, snapshotTs)) {
            Operation operation = mutation.operation();
            String id = operation.getId().toStringUtf8();
            if (operation.hasVersion()) {
                if (operation.getVersion() < versions.getOrDefault(id, -1L) + (operation.getIsDelete() ? 0 : 1)) {
                    continue;
                }
                versions.put(id, operation.getVersion());
            }
            if (operation.getIsDelete()) {
                documents.remove(id);
            } else if (operation.getIsPatch()) {
                documents.computeIfPresent(
                        id,
                        (_, document) -> document.toBuilder()
                                .setCommitTs(mutation.commitTs())
                                .build());
            } else {
                StoredDocument.Builder document = StoredDocument.newBuilder()
                        .setId(operation.getId())
                        .setCommitTs(mutation.commitTs())
                        .setText(operation.getText());
                Optional.ofNullable(versions.get(id)).ifPresent(document::setVersion);
                documents.put(id, document.build());
            }
        }
        return List.copyOf(documents.values());
    }

    /** Checks that the store's segments give the expected documents at old and new snapshots. */
    public void verifySnapshots() throws IOException {
        long latestTs = log.getLatestTs();
        for (long snapshotTs : List.of(latestTs / 3, latestTs / 2, latestTs)) {
            List<StoredDocument> documents = new ArrayList<>();
            for (int partition : listPartitions()) {
                documents.addAll(readDocuments(partition, snapshotTs));
            }
            assertThat(documents).containsExactlyInAnyOrderElementsOf(listDocuments(snapshotTs));
        }
    }

    /** Reads the documents that the store's segments have, by id ascending. */
    public List<StoredDocument> readDocuments(int partition, long snapshotTs) throws IOException {
        PartitionOptions options = new PartitionOptions(
                List.of(StoredTextComponent.INSTANCE), () -> Retention.KEEP_ALL, Runnable::run, Runnable::run, 1);
        try (PartitionIndex index =
                new PartitionIndex(directory.resolve("store"), directory.resolve("runs"), options)) {
            index.installManifest(controller.getManifest(partition));
            try (PartitionSnapshot snapshot = index.acquireSnapshot(snapshotTs)) {
                return IntStream.range(0, DOCUMENT_COUNT)
                        .mapToObj(number -> snapshot.fetchDocument(COLLECTION_ID, getId(number)))
                        .filter(Objects::nonNull)
                        .toList();
            }
        }
    }

    public void waitUntilFlushed() throws Exception {
        long latestTs = log.getLatestTs();
        AWAIT.until(() -> listPartitions().stream()
                .allMatch(partition -> controller.getManifest(partition).getFlushedTs() >= latestTs));
    }

    public static List<Path> listFiles(Path directory) throws IOException {
        while (true) {
            try (Stream<Path> files = Files.walk(directory)) {
                return files.filter(Files::isRegularFile).toList();
            } catch (UncheckedIOException e) {
                if (!(e.getCause() instanceof NoSuchFileException)) {
                    throw e;
                }
            }
        }
    }

    public static List<String> listFileNames(Path directory) throws IOException {
        return listFiles(directory).stream()
                .map(file -> file.getFileName().toString())
                .sorted()
                .toList();
    }

    public static void corruptFile(Path file) throws IOException {
        byte[] content = Files.readAllBytes(file);
        content[content.length / 2] ^= 1;
        Files.delete(file);
        Files.write(file, content);
    }
}
