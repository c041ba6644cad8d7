package io.tidemark.broker.json;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.tidemark.api.CommitUnknownException;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.log.LogClient.Change;
import io.tidemark.api.log.LogClient.ChangePage;
import io.tidemark.api.proto.Attribute;
import io.tidemark.api.proto.Attributes;
import io.tidemark.api.proto.Collection;
import io.tidemark.api.proto.Operation;
import io.tidemark.api.proto.Pin;
import io.tidemark.api.proto.StoredDocument;
import io.tidemark.api.proto.Value;
import io.tidemark.broker.search.DocumentService.DocumentCount;
import io.tidemark.broker.search.DocumentService.Documents;
import io.tidemark.broker.search.RankedHit;
import io.tidemark.broker.search.RankedHit.LaneRank;
import io.tidemark.broker.search.SearchPage;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/** The response bodies of the API. A score is printed as the shortest decimal that parses to its float32. */
public final class Responses {
    private Responses() {}

    public static JsonBody describeError(TidemarkException failure) {
        return json -> {
            json.writeObjectPropertyStart("error");
            json.writeStringProperty("code", failure.getCode().getWireName());
            // Encoding replaces any unpaired surrogate that the message quotes from the request.
            json.writeName("message");
            writeUtf8(json, ByteString.copyFromUtf8(String.valueOf(failure.getMessage())));
            json.writeBooleanProperty("retryable", failure.getCode().isRetryable());
            if (failure instanceof CommitUnknownException unknown) {
                json.writeNumberProperty("commit_deadline_ts", unknown.getCommitDeadlineTs());
            }
            json.writeEndObject();
        };
    }

    public static JsonBody describePage(SearchPage page) {
        return json -> {
            json.writeNumberProperty("snapshot_ts", page.snapshotTs());
            json.writeNumberProperty("manifest_version", page.manifestVersion());
            json.writeStringProperty("next_cursor", page.nextCursor());
            if (page.isWindowExhausted()) {
                json.writeBooleanProperty("window_exhausted", true);
            }
            json.writeArrayPropertyStart("hits");
            for (int i = 0; i < page.hits().size(); i++) {
                RankedHit hit = page.hits().get(i);
                json.writeStartObject();
                writeStoredDocument(json, page.documents().get(i));
                json.writeNumberProperty("score", hit.score());
                writeLaneRank(json, "keyword", hit.keyword());
                writeLaneRank(json, "vector", hit.vector());
                json.writeEndObject();
            }
            json.writeEndArray();
        };
    }

    public static JsonBody describeDocuments(Documents documents) {
        return json -> {
            json.writeNumberProperty("snapshot_ts", documents.snapshotTs());
            writeObjects(json, "documents", documents.documents(), document -> writeStoredDocument(json, document));
        };
    }

    public static JsonBody describeChanges(ChangePage page) {
        return json -> {
            writeObjects(json, "changes", page.changes(), change -> writeChange(json, change));
            json.writeNumberProperty("through_ts", page.throughTs());
        };
    }

    public static JsonBody describeCollection(Collection collection) {
        return json -> {
            json.writeStringProperty("name", collection.getName());
            json.writeNumberProperty("partitions", collection.getPartitionCount());
            json.writeNumberProperty("created_ts", collection.getCreatedTs());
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
        };
    }

    public static JsonBody describePins(List<Pin> pins) {
        return json -> writeObjects(json, "pins", pins, pin -> describePin(pin).writeFields(json));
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

    private static void writeChange(JsonGenerator json, Change change) {
        List<Operation> operations = change.record().getOperationsList();
        json.writeNumberProperty("commit_ts", change.commitTs());
        writeObjects(
                json,
                "upserts",
                operations.stream()
                        .filter(operation -> !operation.getIsDelete())
                        .toList(),
                upsert -> writeDocument(json, upsert.getId(), upsert.getText(), upsert.getAttributes()));
        json.writeArrayPropertyStart("deletes");
        operations.stream().filter(Operation::getIsDelete).forEach(delete -> writeUtf8(json, delete.getId()));
        json.writeEndArray();
    }

    private static void writeStoredDocument(JsonGenerator json, StoredDocument document) {
        writeDocument(json, document.getId(), document.getText(), document.getAttributes());
        json.writeNumberProperty("commit_ts", document.getCommitTs());
    }

    private static void writeDocument(JsonGenerator json, ByteString id, ByteString text, ByteString attributes) {
        json.writeName("id");
        writeUtf8(json, id);
        json.writeName("text");
        writeUtf8(json, text);
        json.writeObjectPropertyStart("attributes");
        for (Attribute attribute : parseAttributes(attributes).getEntriesList()) {
            json.writeName(attribute.getName());
            writeValue(json, attribute.getValue());
        }
        json.writeEndObject();
    }

    private static void writeValue(JsonGenerator json, Value value) {
        switch (value.getKindCase()) {
            case STRING_VALUE -> json.writeString(value.getStringValue());
            case INTEGER_VALUE -> json.writeNumber(value.getIntegerValue());
            case BOOLEAN_VALUE -> json.writeBoolean(value.getBooleanValue());
            case STRING_LIST -> {
                json.writeStartArray();
                value.getStringList().getValuesList().forEach(json::writeString);
                json.writeEndArray();
            }
            case KIND_NOT_SET -> json.writeNull();
        }
    }

    private static void writeLaneRank(JsonGenerator json, String laneName, @Nullable LaneRank laneRank) {
        if (laneRank != null) {
            json.writeObjectPropertyStart(laneName);
            json.writeNumberProperty("rank", laneRank.rank());
            json.writeNumberProperty("score", laneRank.score());
            json.writeEndObject();
        }
    }

    private static void writeUtf8(JsonGenerator json, ByteString utf8) {
        json.writeUTF8String(utf8.toByteArray(), 0, utf8.size());
    }

    private static Attributes parseAttributes(ByteString attributes) {
        try {
            return Attributes.parseFrom(attributes);
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("A stored document has malformed attributes", e);
        }
    }
}
