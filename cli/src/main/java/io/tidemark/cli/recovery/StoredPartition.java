package io.tidemark.cli.recovery;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.tidemark.api.cluster.DamagedSegment;
import io.tidemark.api.proto.Attribute;
import io.tidemark.api.proto.Attributes;
import io.tidemark.api.proto.Collection;
import io.tidemark.api.proto.PartitionManifest;
import io.tidemark.api.proto.ScanRequest;
import io.tidemark.api.proto.SegmentDamage;
import io.tidemark.api.proto.SegmentFile;
import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.api.proto.StoredDocument;
import io.tidemark.api.proto.Value;
import io.tidemark.broker.catalog.ClientVectors;
import io.tidemark.cli.importer.Operation;
import io.tidemark.client.DenseVector;
import io.tidemark.client.Document;
import io.tidemark.index.partition.PartitionIndex;
import io.tidemark.index.partition.PartitionOptions;
import io.tidemark.index.partition.PartitionSnapshot;
import io.tidemark.index.segment.CorruptSegmentException;
import io.tidemark.index.segment.Retention;
import io.tidemark.index.segment.Segment;
import io.tidemark.index.segment.SegmentFiles;
import io.tidemark.index.stored.StoredTextComponent;
import io.tidemark.storage.ObjectStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/** A temporary local copy of one partition's rows and text, which {@link #close} deletes. */
public final class StoredPartition implements AutoCloseable {
    private static final int PAGE_DOCUMENT_COUNT = 5000;
    private static final int PAGE_BYTES = 8 << 20;
    private static final PartitionOptions OPTIONS = new PartitionOptions(
            List.of(StoredTextComponent.INSTANCE),
            () -> Retention.KEEP_ALL,
            Runnable::run,
            Runnable::run,
            PartitionOptions.DEFAULT_HEAD_OPERATION_LIMIT);

    private final Path directory;
    private final PartitionIndex index;
    private final Map<DamagedSegment, IOException> failuresBySegment = new LinkedHashMap<>();

    public StoredPartition(Path temporaryDirectory) throws IOException {
        directory = Files.createTempDirectory(temporaryDirectory, "tidemark-recover-");
        index = new PartitionIndex(directory, directory.resolve("runs"), OPTIONS);
    }

    /** Downloads and verifies the segments, and omits the damaged ones. */
    public void loadManifest(ObjectStore store, PartitionManifest manifest) throws IOException {
        PartitionManifest.Builder intact = manifest.toBuilder().clearSegments();
        for (SegmentInfo segment : manifest.getSegmentsList()) {
            try {
                for (SegmentFile file : SegmentFiles.listRequiredFiles(segment, OPTIONS.components())) {
                    String key = SegmentFiles.getFileName(segment, file);
                    store.getObject(key, directory.resolve(key));
                }
                Segment.openSegment(directory, segment, OPTIONS.components()).close();
                intact.addSegments(segment);
            } catch (NoSuchFileException | CorruptSegmentException failure) {
                failuresBySegment.put(
                        new DamagedSegment(manifest.getPartition(), segment, SegmentDamage.getDefaultInstance()),
                        failure);
            }
        }
        index.installManifest(intact.build());
    }

    /** Returns why the snapshot must not be read: without a segment, the versions that it replaced or deleted come back. */
    public Optional<IOException> findDamage(Collection collection, long snapshotTs) {
        return failuresBySegment.entrySet().stream()
                .filter(entry -> entry.getKey().mayHaveCollection(collection)
                        && entry.getKey().affectsSnapshot(snapshotTs))
                .map(Map.Entry::getValue)
                .findFirst();
    }

    /** Passes each live document and versioned delete to {@code consumer}. */
    public void readOperations(Collection collection, long snapshotTs, Consumer<Operation> consumer)
            throws IOException {
        ScanRequest.Builder request = ScanRequest.newBuilder()
                .setMaxDocumentCount(PAGE_DOCUMENT_COUNT)
                .setMaxBytes(PAGE_BYTES);
        long rowNumber = 0;
        try (PartitionSnapshot snapshot = index.acquireSnapshot(snapshotTs)) {
            List<StoredDocument> page;
            do {
                page = snapshot.scanDocuments(collection.getId(), request.build())
                        .getDocumentsList();
                for (StoredDocument stored : page) {
                    consumer.accept(new Operation(
                            convertDocument(stored), stored.getIsDeleted(), collection.getName(), ++rowNumber));
                    request.setAfterId(stored.getId());
                }
            } while (!page.isEmpty());
        }
    }

    private static Document convertDocument(StoredDocument stored) throws IOException {
        Map<String, Object> attributes = new LinkedHashMap<>();
        for (Attribute attribute : Attributes.parseFrom(stored.getAttributes()).getEntriesList()) {
            Value value = attribute.getValue();
            attributes.put(
                    attribute.getName(),
                    switch (value.getKindCase()) {
                        case STRING_VALUE -> value.getStringValue();
                        case INTEGER_VALUE -> value.getIntegerValue();
                        case BOOLEAN_VALUE -> value.getBooleanValue();
                        case STRING_LIST -> value.getStringList().getValuesList();
                        case KIND_NOT_SET ->
                            throw new IOException("Stored attribute '" + attribute.getName() + "' has no value");
                    });
        }
        return new Document(
                stored.getId().toStringUtf8(),
                stored.getText().toStringUtf8(),
                attributes,
                stored.hasVersion() ? stored.getVersion() : null,
                stored.getVector().isEmpty() ? null : DenseVector.of(ClientVectors.decodeVector(stored.getVector())));
    }

    @Override
    public void close() throws IOException {
        index.close();
        MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
}
