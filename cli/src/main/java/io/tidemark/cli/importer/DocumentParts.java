package io.tidemark.cli.importer;

import com.google.common.hash.Hashing;
import io.tidemark.client.Document;
import io.tidemark.client.Json;
import io.tidemark.client.Patch;
import io.tidemark.client.StoredDocument;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The upsert and the patches that write one row. Until its last patch, a document with a version has a marker attribute that
 * counts the committed parts. Without it, a repeated import could not tell the parts that were never written from those that a
 * later patch removed. The marker also has a timestamp before the upsert, from which the feed shows other writers' patches. See journal/bugs/import-skipped-row-patches.md.
 */
final class DocumentParts {
    private static final String MARKER_PREFIX = "_tidemark_incomplete_import_";
    private static final Pattern MARKER_VALUE = Pattern.compile("(\\d{1,9})(?: after (\\d{1,18}))?");

    /** @param startTs a timestamp before the commit of the upsert */
    record Marker(int committedCount, long startTs) {
        String formatValue() {
            return committedCount + " after " + startTs;
        }
    }

    private final Operation operation;
    private final List<Map<String, Object>> parts;

    /** Ends with a hash of the document. Null if it has one part or no version. */
    private final @Nullable String markerName;

    DocumentParts(Operation operation) {
        this.operation = operation;
        Document document = operation.document();
        parts = DocumentSize.splitAttributes(document);
        markerName = parts.size() == 1 || document.version() == null
                ? null
                : MARKER_PREFIX + Hashing.farmHashFingerprint64().hashBytes(Json.MAPPER.writeValueAsBytes(document));
    }

    /** Returns whether {@code upsert} has the first part of this row. */
    boolean isUpsertOfRow(Document upsert) {
        return upsert.id().equals(operation.getId()) && upsert.attributes().containsKey(markerName);
    }

    /** Returns whether {@code stored} has exactly the attributes of the first parts, apart from the marker. */
    boolean hasOnlyFirstParts(StoredDocument stored) {
        Map<String, Object> attributes = new HashMap<>(stored.attributes());
        attributes.remove(markerName);
        Map<String, Object> expected = new HashMap<>(parts.getFirst());
        for (int index = 1; index < parts.size() && expected.size() < attributes.size(); index++) {
            expected.putAll(parts.get(index));
        }
        return attributes.equals(expected);
    }

    /** Returns this row's marker in {@code stored}, or null. */
    @Nullable
    Marker findMarker(StoredDocument stored) {
        Object value = markerName == null ? null : stored.attributes().get(markerName);
        // Release 0.6.0 stored only the count.
        Matcher fields = MARKER_VALUE.matcher(String.valueOf(value));
        return fields.matches()
                ? new Marker(
                        Integer.parseInt(fields.group(1)),
                        Long.parseLong(Objects.requireNonNullElse(fields.group(2), "0")))
                : null;
    }

    boolean hasPatches() {
        return parts.size() > 1;
    }

    /** Returns {@code patch} without the attributes {@code omittedNames}, except for the marker. */
    static Patch omitAttributes(Patch patch, Set<String> omittedNames) {
        Map<String, @Nullable Object> attributes = new LinkedHashMap<>(patch.attributes());
        attributes.keySet().removeIf(name -> omittedNames.contains(name) && !name.startsWith(MARKER_PREFIX));
        return new Patch(patch.id(), attributes);
    }

    Document createUpsert(long startTs) {
        Document document = operation.document();
        if (parts.size() == 1) {
            return document;
        }
        Map<String, Object> attributes = new LinkedHashMap<>(parts.getFirst());
        if (markerName != null) {
            attributes.put(markerName, new Marker(1, startTs).formatValue());
        }
        return document.withAttributes(attributes);
    }

    /** Returns all patches that follow the upsert of a row without a marker. */
    List<Patch> listPatches() {
        return createPatches(new Marker(1, 0), Set.of());
    }

    /** Returns the patches that complete {@code stored}, which has the row's version. They replace none of its values. */
    List<Patch> listMissingPatches(StoredDocument stored) {
        Marker marker = findMarker(stored);
        if (marker != null) {
            return createPatches(marker, stored.attributes().keySet());
        }
        for (String name : stored.attributes().keySet()) {
            if (name.startsWith(MARKER_PREFIX)
                    && !operation.document().attributes().containsKey(name)) {
                throw new ImportException(
                        operation.formatLocation(),
                        "an import of another row with this id and version was interrupted, as the stored attribute '"
                                + name + "' shows; repeat that import, or raise this row's version");
            }
        }
        for (Map<String, Object> part : parts.subList(findFirstUnmarkedIndex(), parts.size())) {
            if (!stored.attributes().keySet().containsAll(part.keySet())) {
                throw new ImportException(
                        operation.formatLocation(),
                        "the stored document has this row's version but lacks some of its last attributes, after an"
                                + " interrupted import or a patch; raise the row's version to restore them, or remove the row");
            }
        }
        return List.of();
    }

    private int findFirstUnmarkedIndex() {
        return markerName == null ? parts.size() : DocumentSize.findFirstUnmarkedIndex(operation.document(), parts);
    }

    private List<Patch> createPatches(Marker marker, Set<String> omittedNames) {
        int committedCount = marker.committedCount();
        List<Patch> patches = new ArrayList<>();
        int firstUnmarkedIndex = Math.max(committedCount, findFirstUnmarkedIndex());
        for (int index = committedCount; index < parts.size(); index++) {
            Map<String, @Nullable Object> attributes = new LinkedHashMap<String, @Nullable Object>(parts.get(index));
            attributes.keySet().removeIf(omittedNames::contains);
            if (markerName != null && index == firstUnmarkedIndex) {
                patches.add(new Patch(operation.getId(), Map.of()).withRemoval(markerName));
            } else if (markerName != null && index < firstUnmarkedIndex) {
                if (DocumentSize.isOversizedPart(parts.get(index))) {
                    patches.add(new Patch(operation.getId(), attributes));
                    attributes.clear();
                }
                attributes.put(
                        markerName,
                        index + 1 < parts.size() ? new Marker(index + 1, marker.startTs()).formatValue() : null);
            }
            patches.add(new Patch(operation.getId(), attributes));
        }
        return patches;
    }
}
