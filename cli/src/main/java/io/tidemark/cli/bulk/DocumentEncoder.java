package io.tidemark.cli.bulk;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.tidemark.api.AttributePatches;
import io.tidemark.api.Limits;
import io.tidemark.api.TextFields;
import io.tidemark.api.proto.Attribute;
import io.tidemark.api.proto.Attributes;
import io.tidemark.api.proto.Collection;
import io.tidemark.api.proto.IntegerList;
import io.tidemark.api.proto.Operation;
import io.tidemark.api.proto.StringList;
import io.tidemark.api.proto.Texts;
import io.tidemark.api.proto.Value;
import io.tidemark.broker.catalog.ClientVectors;
import io.tidemark.broker.catalog.CollectionTextFields;
import io.tidemark.client.Document;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Converts a client's document to the operation that a broker would log for it. */
public final class DocumentEncoder {
    private DocumentEncoder() {}

    public static Operation encodeDelete(String id, @Nullable Long version) {
        return createOperation(id, version).setIsDelete(true).build();
    }

    public static Operation encodeUpsert(Document document, Collection collection) {
        Operation.Builder upsert = createOperation(document.id(), document.version())
                .setText(CollectionTextFields.bindText(0, encodeText(document), collection))
                .setAttributes(encodeAttributes(document.attributes()))
                .setAnalyzer(collection.getAnalyzer())
                .setVectorDimensionCount(collection.getVectorDimensionCount());
        if (document.vector() != null) {
            float[] components = document.vector().toArray();
            for (float component : components) {
                checkArgument(Float.isFinite(component), "the vector has a component outside the range of float32");
            }
            upsert.setVector(ClientVectors.encodeVector(components, components.length));
            ClientVectors.checkLength("vector", upsert.getVector(), collection);
        }
        return upsert.build();
    }

    private static Operation.Builder createOperation(String id, @Nullable Long version) {
        Operation.Builder operation = Operation.newBuilder().setId(ByteString.copyFromUtf8(id));
        checkArgument(
                !id.isEmpty() && operation.getId().size() <= Limits.MAX_ID_BYTES,
                "the id must have 1 to %s bytes",
                Limits.MAX_ID_BYTES);
        checkArgument(version == null || version >= 0, "the version must not be negative, but is %s", version);
        return version == null ? operation : operation.setVersion(version);
    }

    private static ByteString encodeText(Document document) {
        return document.texts() == null
                ? ByteString.copyFromUtf8(document.text())
                : TextFields.encodeFields(document.texts().entrySet().stream()
                        .map(field -> Texts.Entry.newBuilder()
                                .setName(field.getKey())
                                .setText(ByteString.copyFromUtf8(field.getValue()))
                                .build())
                        .toList());
    }

    private static ByteString encodeAttributes(Map<String, Object> values) {
        Attributes.Builder attributes = Attributes.newBuilder();
        values.forEach((name, value) ->
                attributes.addEntries(Attribute.newBuilder().setName(name).setValue(encodeValue(name, value))));
        ByteString encoded = attributes.build().toByteString();
        checkArgument(
                !AttributePatches.exceedsLimits(ByteString.EMPTY, encoded),
                "the attributes exceed the size limit of a document");
        return encoded;
    }

    private static Value.Builder encodeValue(String name, Object value) {
        Value.Builder encoded = Value.newBuilder();
        return switch (value) {
            case String text -> encoded.setStringValue(text);
            case Long number -> encoded.setIntegerValue(number);
            case Double number when Double.isFinite(number) -> encoded.setDecimalValue(number);
            case Boolean flag -> encoded.setBooleanValue(flag);
            case List<?> elements
            when Iterables.all(elements, String.class::isInstance) ->
                encoded.setStringList(
                        StringList.newBuilder().addAllValues(Lists.transform(elements, String.class::cast)));
            case List<?> elements
            when Iterables.all(elements, Long.class::isInstance) ->
                encoded.setIntegerList(
                        IntegerList.newBuilder().addAllValues(Lists.transform(elements, Long.class::cast)));
            default ->
                throw new IllegalArgumentException("attribute '" + name + "' has a value of an unsupported type");
        };
    }
}
