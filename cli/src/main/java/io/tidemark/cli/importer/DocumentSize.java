package io.tidemark.cli.importer;

import io.tidemark.api.AttributePatches;
import io.tidemark.api.Limits;
import io.tidemark.client.Document;
import io.tidemark.client.Json;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Estimates the size of documents, and splits those that patches grew beyond what one upsert may hold. */
final class DocumentSize {
    /** A character takes at most six bytes of JSON, so a part of this size fits in a request. */
    private static final int MAX_PART_CHARACTER_COUNT = 2 << 20;

    /** Leaves room for the marker of {@link DocumentParts}. */
    private static final int MAX_PART_ATTRIBUTE_COUNT = Limits.MAX_ATTRIBUTE_COUNT - 1;

    /** Leaves room for the other fields of a request. */
    private static final int MAX_UPSERT_BYTES = Limits.MAX_REQUEST_BYTES - 256;

    private static final int MIN_LAST_PART_CHARACTER_COUNT = 1024;
    private static final int NUMBER_CHARACTER_COUNT = 8;

    /** The tags and lengths of a stored attribute, of its name and of its value. */
    private static final int MAX_VALUE_OVERHEAD_BYTES = 18;

    private DocumentSize() {}

    static long countCharacters(Document document) {
        long count = document.id().length() + countTextCharacters(document);
        for (Map.Entry<String, Object> attribute : document.attributes().entrySet()) {
            count += countCharacters(attribute);
        }
        return count
                + (document.vector() == null
                        ? 0L
                        : (long) document.vector().getDimensionCount() * NUMBER_CHARACTER_COUNT);
    }

    private static long countTextCharacters(Document document) {
        return document.texts() == null
                ? document.text().length()
                : document.texts().entrySet().stream()
                        .mapToLong(field ->
                                1L + field.getKey().length() + field.getValue().length())
                        .sum();
    }

    static int countElements(Object value) {
        return value instanceof List<?> elements ? elements.size() : 0;
    }

    static boolean fitsInUpsert(Document document) {
        return document.attributes().size() <= Limits.MAX_ATTRIBUTE_COUNT
                && document.attributes().values().stream()
                                .mapToLong(DocumentSize::countElements)
                                .sum()
                        <= Limits.MAX_ARRAY_ELEMENT_COUNT
                && (countCharacters(document) <= MAX_PART_CHARACTER_COUNT
                        || Json.MAPPER.writeValueAsBytes(document).length <= MAX_UPSERT_BYTES);
    }

    /** Returns whether {@code part} leaves no room in a request for the marker and the id. */
    static boolean isOversizedPart(Map<String, Object> part) {
        return Json.MAPPER.writeValueAsBytes(part).length > MAX_UPSERT_BYTES - 6 * Limits.MAX_ID_BYTES;
    }

    /** Returns the attributes in order: those for the upsert, then those for each patch that must follow it. */
    static List<Map<String, Object>> splitAttributes(Document document) {
        if (fitsInUpsert(document)) {
            return List.of(document.attributes());
        }
        List<Map<String, Object>> parts = new ArrayList<>(List.of(new LinkedHashMap<>()));
        long characterCount = countTextCharacters(document);
        long elementCount = 0;
        for (Map.Entry<String, Object> attribute : document.attributes().entrySet()) {
            characterCount += countCharacters(attribute);
            elementCount += countElements(attribute.getValue());
            if (parts.getLast().size() == MAX_PART_ATTRIBUTE_COUNT
                    || characterCount > MAX_PART_CHARACTER_COUNT
                    || elementCount > Limits.MAX_ARRAY_ELEMENT_COUNT) {
                parts.add(new LinkedHashMap<>());
                characterCount = countCharacters(attribute);
                elementCount = countElements(attribute.getValue());
            }
            parts.getLast().put(attribute.getKey(), attribute.getValue());
        }
        extendLastPart(parts);
        return parts;
    }

    /**
     * Returns the index of the first of {@code parts} before which the marker must be removed, or their count if the last patch
     * can remove it. That patch cannot if it is full or smaller than the marker, and the document is at a limit.
     */
    static int findFirstUnmarkedIndex(Document document, List<Map<String, Object>> parts) {
        int index = parts.size() - 1;
        while (index > 1 && isSmallPart(parts.get(index))) {
            index--;
        }
        boolean canLastPatchRemoveMarker = index == parts.size() - 1 && !isOversizedPart(parts.getLast());
        return canLastPatchRemoveMarker || hasRoomForMarker(document.attributes()) ? parts.size() : index;
    }

    /** Overestimates the stored size. */
    private static boolean hasRoomForMarker(Map<String, Object> attributes) {
        long valueCount = attributes.values().stream()
                .mapToLong(value -> 1L + countElements(value))
                .sum();
        long sizeBytes = Json.MAPPER.writeValueAsBytes(attributes).length + valueCount * MAX_VALUE_OVERHEAD_BYTES;
        return valueCount < AttributePatches.MAX_PATCHED_VALUE_COUNT
                && sizeBytes + MIN_LAST_PART_CHARACTER_COUNT <= AttributePatches.MAX_PATCHED_ATTRIBUTE_BYTES;
    }

    private static boolean isSmallPart(Map<String, Object> part) {
        return part.entrySet().stream().mapToLong(DocumentSize::countCharacters).sum() < MIN_LAST_PART_CHARACTER_COUNT;
    }

    /** Before a last part that is smaller than the marker, the document with its marker could exceed the size limit. */
    private static void extendLastPart(List<Map<String, Object>> parts) {
        if (parts.size() < 2) {
            return;
        }
        Map<String, Object> previousPart = parts.get(parts.size() - 2);
        for (String name : List.copyOf(previousPart.keySet()).reversed()) {
            if (!isSmallPart(parts.getLast())) {
                return;
            }
            Map<String, Object> extendedPart = new LinkedHashMap<>(previousPart);
            extendedPart.keySet().retainAll(List.of(name));
            extendedPart.putAll(parts.getLast());
            if (extendedPart.size() > MAX_PART_ATTRIBUTE_COUNT
                    || isOversizedPart(extendedPart)
                    || !fitsInUpsert(new Document("", "", extendedPart))) {
                return;
            }
            previousPart.remove(name);
            parts.set(parts.size() - 1, extendedPart);
        }
    }

    private static long countCharacters(Map.Entry<String, Object> attribute) {
        return attribute.getKey().length()
                + switch (attribute.getValue()) {
                    case String text -> text.length();
                    case List<?> elements ->
                        elements.stream()
                                .mapToLong(element -> String.valueOf(element).length() + 1L)
                                .sum();
                    default -> NUMBER_CHARACTER_COUNT;
                };
    }
}
