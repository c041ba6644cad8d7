package io.tidemark.cli.bulk;

import com.google.common.base.Ascii;
import com.google.protobuf.ByteString;
import io.tidemark.api.AnalyzerRevisions;
import io.tidemark.api.TextFields;
import io.tidemark.api.proto.Attribute;
import io.tidemark.api.proto.Attributes;
import io.tidemark.api.proto.Collection;
import io.tidemark.api.proto.Value;
import io.tidemark.broker.catalog.ClientVectors;
import io.tidemark.client.Analyzer;
import io.tidemark.client.CollectionSettings;
import io.tidemark.client.DenseVector;
import io.tidemark.client.Document;
import io.tidemark.client.VersionUnit;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;

/** Converts stored collections and rows to the client's types. A new setting or part of a document must be added here. */
public final class StoredFormats {
    private StoredFormats() {}

    public static CollectionSettings convertSettings(Collection collection, int clusterPartitionCount) {
        int dimensionCount = collection.getVectorDimensionCount();
        Map<String, Integer> textFields = new LinkedHashMap<>();
        collection.getTextFieldsList().forEach(field -> textFields.put(field.getName(), field.getWeight()));
        return CollectionSettings.DEFAULT
                .withTextFields(textFields.isEmpty() ? null : textFields)
                .withPartitions(Math.min(collection.getPartitionCount(), clusterPartitionCount))
                .withAnalyzer(
                        Analyzer.valueOf(Ascii.toUpperCase(AnalyzerRevisions.getName(collection.getAnalyzer()))),
                        AnalyzerRevisions.getRevision(collection.getAnalyzer()))
                .withVersionUnit(VersionUnit.valueOf(collection.getVersionUnit().name()))
                .withVectorDimensions(dimensionCount == 0 ? null : dimensionCount);
    }

    public static Document convertDocument(String id, ByteString text, ByteString attributes, ByteString vector)
            throws IOException {
        boolean hasFields = TextFields.hasFields(text);
        return new Document(
                id,
                hasFields ? "" : text.toStringUtf8(),
                convertAttributes(attributes),
                null,
                vector.isEmpty() ? null : DenseVector.of(ClientVectors.decodeVector(vector)),
                hasFields ? convertTexts(text) : null);
    }

    private static Map<String, String> convertTexts(ByteString storedText) {
        Map<String, String> texts = new LinkedHashMap<>();
        TextFields.listFields(storedText)
                .forEach(field -> texts.put(field.getName(), field.getText().toStringUtf8()));
        return texts;
    }

    private static Map<String, Object> convertAttributes(ByteString stored) throws IOException {
        Map<String, Object> attributes = new LinkedHashMap<>();
        for (Attribute attribute : Attributes.parseFrom(stored).getEntriesList()) {
            Value value = attribute.getValue();
            attributes.put(
                    attribute.getName(),
                    switch (value.getKindCase()) {
                        case STRING_VALUE -> value.getStringValue();
                        case INTEGER_VALUE -> value.getIntegerValue();
                        case DECIMAL_VALUE -> value.getDecimalValue();
                        case INTEGER_LIST -> value.getIntegerList().getValuesList();
                        case BOOLEAN_VALUE -> value.getBooleanValue();
                        case STRING_LIST -> value.getStringList().getValuesList();
                        case KIND_NOT_SET ->
                            throw new IOException("Stored attribute '" + attribute.getName() + "' has no value");
                    });
        }
        return attributes;
    }
}
