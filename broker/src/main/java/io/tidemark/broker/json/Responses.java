package io.tidemark.broker.json;

import com.google.protobuf.ByteString;
import io.tidemark.api.AnalyzerRevisions;
import io.tidemark.api.CommitUnknownException;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.cluster.CollectionIdentity;
import io.tidemark.api.log.LogClient.Change;
import io.tidemark.api.log.LogClient.ChangePage;
import io.tidemark.api.proto.Collection;
import io.tidemark.api.proto.ErasureStatus;
import io.tidemark.api.proto.Operation;
import io.tidemark.api.proto.Pin;
import io.tidemark.api.proto.StoredDocument;
import io.tidemark.api.proto.VersionUnit;
import io.tidemark.broker.catalog.CollectionService.CollectionPage;
import io.tidemark.broker.search.DocumentService.DocumentCount;
import io.tidemark.broker.search.DocumentService.Documents;
import io.tidemark.broker.search.FieldSelection;
import io.tidemark.broker.search.ScanPage;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.function.Predicate;
import tools.jackson.core.JsonGenerator;

/** The response bodies of the API. */
public final class Responses {
    private Responses() {}

    /** The body does not retain {@code failure}, whose stack trace is far larger than a batched request. */
    public static JsonBody describeError(TidemarkException failure) {
        ErrorCode code = failure.getCode();
        // Encoding replaces any unpaired surrogate that the message quotes from the request.
        ByteString message = ByteString.copyFromUtf8(String.valueOf(failure.getMessage()));
        Long commitDeadlineTs =
                failure instanceof CommitUnknownException unknown ? unknown.getCommitDeadlineTs() : null;
        return json -> {
            json.writeObjectPropertyStart("error");
            json.writeStringProperty("code", code.getWireName());
            DocumentWriter.writeUtf8Property(json, "message", message);
            json.writeBooleanProperty("retryable", code.isRetryable());
            if (commitDeadlineTs != null) {
                json.writeNumberProperty("commit_deadline_ts", commitDeadlineTs);
            }
            json.writeEndObject();
        };
    }

    public static JsonBody describeDocuments(Documents documents) {
        return json -> {
            json.writeNumberProperty("snapshot_ts", documents.snapshotTs());
            writeDocuments(json, documents.documents(), documents.fields());
        };
    }

    public static JsonBody describeScan(ScanPage page) {
        return json -> {
            json.writeNumberProperty("snapshot_ts", page.snapshotTs());
            json.writeStringProperty("next_cursor", page.nextCursor());
            writeDocuments(json, filterList(page.entries(), entry -> !entry.getIsDeleted()), FieldSelection.ALL);
            writeObjects(json, "deletes", filterList(page.entries(), StoredDocument::getIsDeleted), entry -> {
                DocumentWriter.writeUtf8Property(json, "id", entry.getId());
                json.writeNumberProperty("version", entry.getVersion());
            });
        };
    }

    public static JsonBody describeChanges(ChangePage page, long epochId) {
        return json -> {
            writeObjects(json, "changes", page.changes(), change -> writeChange(json, change));
            json.writeNumberProperty("through_ts", page.throughTs());
            if (epochId != 0) {
                json.writeStringProperty("epoch_id", HexFormat.of().toHexDigits(epochId));
            }
        };
    }

    public static JsonBody describeCollection(Collection collection) {
        return json -> {
            json.writeStringProperty("name", collection.getName());
            json.writeNumberProperty("partitions", collection.getPartitionCount());
            json.writeNumberProperty("created_ts", CollectionIdentity.getFirstCreatedTs(collection));
            json.writeNumberProperty("identity_ts", CollectionIdentity.getIdentityTs(collection));
            if (collection.getPublishedTs() != 0) {
                json.writeNumberProperty("published_ts", collection.getPublishedTs());
            }
            if (!collection.getOrigin().isEmpty()) {
                json.writeStringProperty("origin", collection.getOrigin());
            }
            json.writeStringProperty("analyzer", AnalyzerRevisions.getName(collection.getAnalyzer()));
            int revision = AnalyzerRevisions.getRevision(collection.getAnalyzer());
            if (revision > 1) {
                json.writeNumberProperty("analyzer_revision", revision);
            }
            if (collection.getTextFieldsCount() > 0) {
                json.writeObjectPropertyStart("text_fields");
                collection
                        .getTextFieldsList()
                        .forEach(field -> json.writeNumberProperty(field.getName(), field.getWeight()));
                json.writeEndObject();
            }
            if (collection.getVectorDimensionCount() > 0) {
                json.writeNumberProperty("vector_dimensions", collection.getVectorDimensionCount());
            }
            if (collection.getVersionUnit() == VersionUnit.MICROSECONDS) {
                json.writeStringProperty("version_unit", "microseconds");
            }
        };
    }

    public static JsonBody describeCollections(CollectionPage page) {
        return json -> {
            writeObjects(
                    json,
                    "collections",
                    page.collections(),
                    collection -> describeCollection(collection).writeFields(json));
            json.writeStringProperty("next_after", page.nextAfterName());
        };
    }

    public static JsonBody describeDocumentCount(DocumentCount count) {
        return json -> {
            describeCollection(count.collection()).writeFields(json);
            json.writeNumberProperty("document_count", count.documentCount());
            json.writeNumberProperty("snapshot_ts", count.snapshotTs());
        };
    }

    public static JsonBody describePin(Pin pin) {
        return json -> {
            json.writeStringProperty("pin_id", pin.getPinId());
            json.writeNumberProperty("snapshot_ts", pin.getSnapshotTs());
            json.writeNumberProperty("expires_ts", pin.getExpiresTs());
            json.writeBooleanProperty("hold_changes", pin.getHoldsChanges());
        };
    }

    public static JsonBody describePins(List<Pin> pins) {
        return json -> writeObjects(json, "pins", pins, pin -> describePin(pin).writeFields(json));
    }

    public static void writeBlockers(JsonGenerator json, String name, ErasureStatus erasure) {
        writeObjects(json, name, erasure.getBlockersList(), blocker -> {
            json.writeStringProperty("kind", blocker.getKind().name().toLowerCase(Locale.ROOT));
            json.writeStringProperty("name", blocker.getName());
            json.writeStringProperty("message", blocker.getMessage());
        });
    }

    /** Writes an array property with one object for each element. */
    public static <T> void writeObjects(JsonGenerator json, String name, List<T> elements, Consumer<T> fieldWriter) {
        json.writeArrayPropertyStart(name);
        for (T element : elements) {
            json.writeStartObject();
            fieldWriter.accept(element);
            json.writeEndObject();
        }
        json.writeEndArray();
    }

    private static void writeDocuments(JsonGenerator json, List<StoredDocument> documents, FieldSelection fields) {
        writeObjects(
                json,
                "documents",
                documents,
                document -> DocumentWriter.writeDocument(json, document, fields, "vector"));
    }

    private static void writeChange(JsonGenerator json, Change change) {
        List<Operation> operations = change.record().getOperationsList();
        Consumer<Operation> operationWriter = operation -> DocumentWriter.writeOperation(json, operation);
        json.writeNumberProperty("commit_ts", change.commitTs());
        writeObjects(
                json,
                "upserts",
                filterList(operations, operation -> !operation.getIsDelete() && !operation.getIsPatch()),
                operationWriter);
        json.writeArrayPropertyStart("deletes");
        for (Operation delete : filterList(operations, Operation::getIsDelete)) {
            if (delete.hasVersion() || delete.hasIfCommitTs()) {
                json.writeStartObject();
                operationWriter.accept(delete);
                json.writeEndObject();
            } else {
                DocumentWriter.writeUtf8(json, delete.getId());
            }
        }
        json.writeEndArray();
        List<Operation> patches = filterList(operations, Operation::getIsPatch);
        if (!patches.isEmpty()) {
            writeObjects(json, "patches", patches, operationWriter);
        }
    }

    private static <T> List<T> filterList(List<T> elements, Predicate<T> predicate) {
        return elements.stream().filter(predicate).toList();
    }
}
