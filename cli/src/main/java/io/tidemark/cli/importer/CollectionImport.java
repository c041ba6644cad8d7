package io.tidemark.cli.importer;

import io.tidemark.api.Limits;
import io.tidemark.client.CollectionInfo;
import io.tidemark.client.CollectionSettings;
import io.tidemark.client.DenseVector;
import io.tidemark.client.Json;
import io.tidemark.client.SearchRequest;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.TidemarkClientException;
import io.tidemark.client.VersionUnit;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One import into one collection. The collection is opened at the first row, because an export file's header or the
 * first vector may decide its settings.
 */
public final class CollectionImport implements OperationSink, AutoCloseable {
    /**
     * @param settings those that the user named; a null field is taken from the input or the existing collection
     */
    public record Options(
            String collection,
            CollectionSettings settings,
            List<TextFieldColumn> textFields,
            boolean hasVectorColumn,
            @Nullable Path checkpointFile) {}

    private final TidemarkClient client;
    private final Options options;
    private final BatchWriter writer;
    private final Consumer<String> messages;
    private @Nullable CollectionInfo info;
    private @Nullable CheckpointedWriter checkpointedWriter;
    /** Whether the latest export file has another {@code version_unit} than the collection. */
    private boolean hasOtherVersionUnit;

    public CollectionImport(TidemarkClient client, Options options, BatchWriter writer, Consumer<String> messages) {
        this.client = client;
        this.options = options;
        this.writer = writer;
        this.messages = messages;
    }

    /** An existing collection may have another partition count, and other weights of its text fields. */
    @Override
    public void requireSettings(CollectionSettings exported) {
        CollectionSettings named = options.settings();
        CollectionSettings required = new CollectionSettings(
                named.partitions(),
                named.analyzer() == null ? exported.analyzer() : named.analyzer(),
                named.vectorDimensions() == null ? exported.vectorDimensions() : named.vectorDimensions(),
                named.versionUnit() == null
                        ? Objects.requireNonNullElse(exported.versionUnit(), VersionUnit.MILLISECONDS)
                        : named.versionUnit(),
                exported.textFields());
        CollectionInfo actual =
                openCollection(named.partitions() == null ? required.withPartitions(exported.partitions()) : required);
        checkSettings(required.withVersionUnit(null).withTextFields(null), actual);
        if (required.vectorDimensions() == null && actual.vectorDimensions() != null) {
            throw new ImportException(
                    options.collection(), "the collection has vector_dimensions, but the exported one had none");
        }
        hasOtherVersionUnit =
                actual.versionUnit() != Objects.requireNonNullElse(exported.versionUnit(), VersionUnit.MILLISECONDS);
    }

    @Override
    public void addOperation(Operation operation) {
        if (info == null
                && operation.document().texts() != null
                && options.textFields().isEmpty()
                && findCollection(client, options.collection()) == null) {
            throw new ImportException(
                    operation.formatLocation(),
                    "the row has 'texts'; to create the collection, name each field with --text-field NAME:WEIGHT");
        }
        DenseVector vector = operation.document().vector();
        CollectionSettings named = options.settings();
        CollectionInfo opened = openCollection(
                vector != null && named.vectorDimensions() == null
                        ? named.withVectorDimensions(vector.getDimensionCount())
                        : named);
        checkTexts(operation, opened.textFields());
        Integer dimensionCount = opened.vectorDimensions();
        if (vector != null && (dimensionCount == null || dimensionCount != vector.getDimensionCount())) {
            throw new ImportException(
                    operation.formatLocation(),
                    "the vector has " + vector.getDimensionCount() + " components, but the collection "
                            + (dimensionCount == null
                                    ? "was created without --vector-dimensions"
                                    : "has " + dimensionCount));
        }
        if (hasOtherVersionUnit && operation.document().version() != null) {
            throw new ImportException(
                    operation.formatLocation(),
                    "the row has a version, but the export's version_unit is not the collection's, "
                            + opened.versionUnit().getJsonName()
                            + "; import it into a new collection, without --version-unit");
        }
        Operation converted = operation.convertDate(opened.versionUnit());
        if (checkpointedWriter == null) {
            writer.addOperation(converted);
        } else {
            checkpointedWriter.addOperation(converted);
        }
    }

    private static void checkTexts(Operation operation, @Nullable Map<String, Integer> textFields) {
        Map<String, String> texts = operation.document().texts();
        if (texts == null && textFields != null && !operation.isDelete()) {
            throw new ImportException(
                    operation.formatLocation(),
                    "the row has one text, but the collection has " + describeTextFields(textFields)
                            + "; name the columns with --text-field");
        }
        if (texts != null && (textFields == null || !textFields.keySet().containsAll(texts.keySet()))) {
            throw new ImportException(
                    operation.formatLocation(),
                    "the row has the text fields " + texts.keySet() + ", but the collection has "
                            + describeTextFields(textFields));
        }
    }

    private static String describeTextFields(@Nullable Map<String, Integer> textFields) {
        return textFields == null ? "no text_fields" : "text_fields " + Json.MAPPER.writeValueAsString(textFields);
    }

    /**
     * Ends an import whose batches have all committed, and waits until both lanes have them. Returns false, after a
     * message, if the rows did not become searchable.
     */
    public boolean finishImport() throws IOException {
        writer.checkAllCommitsRetained();
        Integer dimensionCount = openCollection(options.settings()).vectorDimensions();
        if (checkpointedWriter != null) {
            checkpointedWriter.finishImport();
        }
        float[] components = new float[Objects.requireNonNullElse(dimensionCount, 1)];
        components[0] = 1;
        try {
            // A resumed import may have written nothing itself, but still answers for the rows of the earlier run.
            long minTs = getOpenedCollection().snapshotTs();
            client.search(
                    options.collection(),
                    SearchRequest.of("import")
                            .withVector(dimensionCount == null ? null : DenseVector.of(components))
                            .withLimit(1)
                            .withMinTs(minTs)
                            .withTimeoutMs(Limits.MAX_TIMEOUT_MS));
        } catch (TidemarkClientException failure) {
            messages.accept("error: the documents are durable, but not searchable yet: " + failure.getMessage());
            return false;
        }
        // The reads above retry while a partition is unavailable, so an accepted loss may be why they succeeded.
        writer.checkAllCommitsRetained();
        return true;
    }

    /** Writes name only the collection, so those after a drop and a new creation succeed. */
    private CollectionInfo getOpenedCollection() {
        CollectionInfo current = findCollection(client, options.collection());
        if (current == null
                || current.createdTs() != Objects.requireNonNull(info).createdTs()) {
            throw new ImportException(
                    options.collection(),
                    "the collection was dropped during the import, with the rows before that; import all rows again");
        }
        return current;
    }

    private CollectionInfo openCollection(CollectionSettings settingsIfNew) {
        if (info != null) {
            return info;
        }
        CollectionInfo opened = getOrCreateCollection(
                options.textFields().isEmpty()
                        ? settingsIfNew
                        : settingsIfNew.withTextFields(TextFieldColumn.createSettings(options.textFields())));
        checkSettings(options.settings(), opened);
        for (TextFieldColumn column : options.textFields()) {
            if (!column.isAmong(opened.textFields())) {
                throw new ImportException(
                        options.collection(),
                        "the collection exists with " + describeTextFields(opened.textFields())
                                + "; correct --text-field " + column.name() + ", or import into a new collection");
            }
        }
        if (options.checkpointFile() != null) {
            checkpointedWriter = new CheckpointedWriter(
                    options.checkpointFile(),
                    options.collection(),
                    opened.createdTs(),
                    writer,
                    () -> getOpenedCollection().snapshotTs(),
                    messages);
        }
        info = opened;
        return opened;
    }

    public static @Nullable CollectionInfo findCollection(TidemarkClient client, String name) {
        try {
            return client.getCollection(name);
        } catch (TidemarkClientException failure) {
            if (!failure.getCode().equals("collection_not_found")) {
                throw failure;
            }
            return null;
        }
    }

    /** Reads first, because a key with write access may not create collections. */
    private CollectionInfo getOrCreateCollection(CollectionSettings settings) {
        CollectionInfo existing = findCollection(client, options.collection());
        if (existing != null) {
            return existing;
        }
        if (options.hasVectorColumn() && settings.vectorDimensions() == null) {
            throw new ImportException(
                    options.collection(),
                    "the first row has no vector; pass --vector-dimensions to create the collection");
        }
        try {
            client.createCollection(
                    options.collection(),
                    settings.withVersionUnit(
                            Objects.requireNonNullElse(settings.versionUnit(), VersionUnit.MICROSECONDS)));
        } catch (TidemarkClientException failure) {
            throw new ImportException(options.collection(), "cannot create the collection: " + failure.getMessage());
        }
        return client.getCollection(options.collection());
    }

    private void checkSettings(CollectionSettings required, CollectionInfo actual) {
        checkSetting("partitions", required.partitions(), actual.partitions());
        checkSetting("analyzer", required.analyzer(), actual.analyzer());
        checkSetting("vector_dimensions", required.vectorDimensions(), actual.vectorDimensions());
        checkSetting("version_unit", required.versionUnit(), actual.versionUnit());
    }

    private void checkSetting(String name, @Nullable Object required, @Nullable Object actual) {
        if (required != null && !required.equals(actual)) {
            throw new ImportException(
                    options.collection(),
                    "the collection exists with %s %s, not %s; import into a new collection"
                            .formatted(
                                    name,
                                    Json.MAPPER.writeValueAsString(actual),
                                    Json.MAPPER.writeValueAsString(required)));
        }
    }

    @Override
    public void close() {
        if (checkpointedWriter != null) {
            checkpointedWriter.close();
        }
    }
}
