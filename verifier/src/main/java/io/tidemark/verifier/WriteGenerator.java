package io.tidemark.verifier;

import io.tidemark.client.ConditionalDelete;
import io.tidemark.client.Document;
import io.tidemark.client.Patch;
import io.tidemark.client.VersionedDelete;
import io.tidemark.client.WriteRequest;
import io.tidemark.verifier.history.History;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One client's random writes. Ids are skewed, so that some documents change many times a second. */
record WriteGenerator(RandomValues values) {
    static final int DOCUMENT_ID_COUNT = 3000;
    static final List<String> ATTRIBUTE_NAMES = List.of("status", "priority", "tags", "updated", "mixed", "amount");

    /** Numbers that a conversion between int64 and float64 would confuse. */
    static final List<Object> NUMBERS = List.of(
            -Double.MAX_VALUE,
            Math.nextDown(-0x1p63),
            -0x1p63,
            Long.MIN_VALUE,
            Long.MIN_VALUE + 1,
            -1.5,
            -1L,
            -0.5,
            -0.0,
            0L,
            Double.MIN_VALUE,
            0.3,
            1L,
            1.0,
            1.5,
            2L,
            0x1p53,
            (1L << 53) + 1,
            Long.MAX_VALUE,
            0x1p63,
            1e300);

    /** Only these often replaced documents can have the attribute "sparse", so its types differ between snapshots. */
    private static final List<String> SPARSE_IDS = List.of(formatId(0), formatId(1), formatId(2));

    private static final int MARKERS_PER_VERSION = 200;
    private static final AtomicLong NEXT_MARKER = new AtomicLong();
    private static final List<Object> MIXED_VALUES = List.of(
            true,
            false,
            0.5,
            List.of(1L, -7L, 1L),
            Long.MIN_VALUE,
            -1L,
            1L,
            Long.MAX_VALUE,
            "1",
            "",
            "ｚ",
            "😀",
            List.of(),
            List.of("1", "1", "a"),
            "b",
            "ab",
            // The attribute index holds these as digests.
            "a".repeat(70) + "z",
            "a".repeat(71),
            List.of("zz", "a".repeat(64)));

    static String formatId(int index) {
        return "t-" + index;
    }

    static WriteRequest createMarkedWrite(List<Document> upserts, List<String> deletes) {
        List<String> markedDeletes = new ArrayList<>(deletes);
        markedDeletes.add(History.MARKER_PREFIX + NEXT_MARKER.getAndIncrement());
        return new WriteRequest(upserts, markedDeletes);
    }

    Document generateDocument(String id) {
        Map<String, Object> attributes = new LinkedHashMap<>();
        for (String name : ATTRIBUTE_NAMES) {
            if (values.drawChance(0.9)) {
                attributes.put(name, generateAttribute(name));
            }
        }
        if (SPARSE_IDS.contains(id) && values.drawChance(0.4)) {
            attributes.put("sparse", values.pickElement(MIXED_VALUES));
        }
        Map<String, String> texts = generateTexts();
        return new Document(
                id,
                texts == null ? values.pickText() : "",
                attributes,
                values.drawChance(0.3) ? Long.valueOf(generateVersion()) : null,
                values.drawChance(0.95) ? values.pickVector() : null,
                texts);
    }

    private @Nullable Map<String, String> generateTexts() {
        List<String> names = values.pickTextFields(0.7);
        if (names == null) {
            return null;
        }
        Map<String, String> texts = new LinkedHashMap<>();
        names.forEach(name -> texts.put(name, values.pickText()));
        return texts;
    }

    List<String> generateIds(int count) {
        return Stream.generate(() -> formatId(values.drawSkewedIndex(DOCUMENT_ID_COUNT)))
                .distinct()
                .limit(count)
                .toList();
    }

    /**
     * Returns a create or edit, a delete, a merge of two tickets or a batch, some of them with patches and conditions.
     *
     * @param knownTimestamps by id, the {@code commit_ts} of a recent upsert or patch, which may not have applied
     */
    WriteRequest generateWrite(Map<String, Long> knownTimestamps) {
        int kind = values.drawInteger(0, 20);
        int upsertCount = kind < 2 ? 0 : kind < 19 ? 1 : 12;
        int deleteEnd = upsertCount + (kind < 7 ? 1 : kind < 19 ? 0 : 2);
        List<String> ids = generateIds(deleteEnd + (values.drawChance(0.3) ? values.drawInteger(1, 4) : 0));
        List<Document> upserts =
                ids.subList(0, upsertCount).stream().map(this::generateDocument).toList();
        List<String> deletes = ids.subList(upsertCount, deleteEnd);
        WriteRequest write = values.drawChance(0.4)
                ? createMarkedWrite(upserts, List.of())
                        .plusVersionedDeletes(deletes.stream()
                                .map(id -> new VersionedDelete(id, generateVersion()))
                                .toList())
                : createMarkedWrite(upserts, deletes);
        List<Patch> patches = new ArrayList<>(ids.subList(deleteEnd, ids.size()).stream()
                .map(this::generatePatch)
                .toList());
        for (String id : generateIds(values.drawChance(0.3) ? 2 : 0)) {
            if (ids.contains(id)) {
                continue;
            }
            long ifCommitTs =
                    knownTimestamps.getOrDefault(id, 1L) + (values.drawChance(0.1) ? values.drawInteger(-1, 2) : 0);
            if (values.drawChance(0.3)) {
                write = write.plusConditionalDeletes(List.of(new ConditionalDelete(id, ifCommitTs)));
            } else {
                patches.add(generatePatch(id).withIfCommitTs(ifCommitTs));
            }
        }
        return write.withPatches(patches);
    }

    private Patch generatePatch(String id) {
        Map<String, @Nullable Object> attributes = new LinkedHashMap<>();
        for (String name : values.pickSubset(ATTRIBUTE_NAMES.reversed())) {
            attributes.put(name, values.drawChance(0.25) ? null : generateAttribute(name));
        }
        return new Patch(id, attributes, values.drawChance(0.4) ? values.pickVector() : null, null);
    }

    /** Versions rise slowly, as in a feed that arrives out of order, so that stale and equal ones are common. */
    private long generateVersion() {
        if (values.drawChance(0.001)) {
            return Long.MAX_VALUE;
        }
        return values.drawChance(0.2)
                ? values.drawInteger(0, 3)
                : NEXT_MARKER.get() / MARKERS_PER_VERSION + values.drawInteger(0, 4);
    }

    private Object generateAttribute(String name) {
        return switch (name) {
            case "status" -> values.pickElement(List.of("open", "pending", "closed"));
            case "priority" -> (long) values.drawInteger(0, 5);
            case "tags" -> List.of("tag-" + values.drawInteger(0, 4), "tag-" + values.drawInteger(4, 8));
            case "amount" ->
                values.drawChance(0.7)
                        ? values.pickElement(NUMBERS)
                        : values.pickSubset(List.of(2L, Long.MAX_VALUE, -1L, 0L, 1L, Long.MIN_VALUE, 2L));
            case "updated" -> (long) values.drawInteger(-1000, 1000);
            default -> values.pickElement(MIXED_VALUES);
        };
    }
}
