package io.tidemark.broker.catalog;

import com.google.protobuf.ByteString;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TextFields;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.proto.Collection;
import io.tidemark.api.proto.Texts;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** Resolves the names of text fields in a request against a collection's settings. */
public final class CollectionTextFields {
    private CollectionTextFields() {}

    /** Returns the stored text of an upsert with each field's number and weight. It can be bound again to another collection. */
    public static ByteString bindText(int upsertIndex, ByteString storedText, Collection collection) {
        boolean hasFields = TextFields.hasFields(storedText);
        if (!hasFields && collection.getTextFieldsCount() == 0) {
            return storedText;
        }
        if (!hasFields) {
            throw createFailure(
                    "upserts[" + upsertIndex + "].text",
                    "is not allowed, because " + describeFields(collection) + "; send 'texts' with those names");
        }
        String path = "upserts[" + upsertIndex + "].texts";
        requireFields(path, collection, "send 'text'");
        List<Texts.Entry> fields = new ArrayList<>();
        for (Texts.Entry field : TextFields.listFields(storedText)) {
            int number = findNumber(path, field.getName(), collection);
            fields.add(field.toBuilder()
                    .setNumber(number)
                    .setWeight(collection.getTextFields(number).getWeight())
                    .build());
        }
        return TextFields.encodeFields(fields);
    }

    /** Returns the field mask of the distinct {@code searchFields}, which are empty if the request names none. */
    public static int computeSearchMask(List<String> searchFields, Collection collection) {
        int fieldMask = 0;
        for (String name : searchFields) {
            requireFields("search_fields", collection, "omit it");
            fieldMask |= 1 << findNumber("search_fields", name, collection);
        }
        return searchFields.size() == collection.getTextFieldsCount() ? TextFields.ALL_FIELDS : fieldMask;
    }

    private static void requireFields(String path, Collection collection, String advice) {
        if (collection.getTextFieldsCount() == 0) {
            throw createFailure(
                    path,
                    "is not allowed, because collection '" + collection.getName() + "' has no text fields; " + advice
                            + ", or create a collection with 'text_fields'");
        }
    }

    private static int findNumber(String path, String name, Collection collection) {
        for (int number = 0; number < collection.getTextFieldsCount(); number++) {
            if (collection.getTextFields(number).getName().equals(name)) {
                return number;
            }
        }
        throw createFailure(path, "names '" + name + "', but " + describeFields(collection));
    }

    private static String describeFields(Collection collection) {
        return "collection '" + collection.getName() + "' has the text_fields "
                + collection.getTextFieldsList().stream()
                        .map(field -> "'" + field.getName() + "'")
                        .collect(Collectors.joining(", "));
    }

    private static TidemarkException createFailure(String path, String problem) {
        return new TidemarkException(ErrorCode.INVALID_REQUEST, "'" + path + "' " + problem);
    }
}
