package io.tidemark.clustertests;

import com.google.common.collect.Maps;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.client.Document;
import io.tidemark.client.Patch;
import io.tidemark.client.ScanRequest;
import io.tidemark.client.ScanResponse;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.VersionedDelete;
import io.tidemark.client.WriteRequest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Sends seeded writes of every kind to one collection from one thread, and knows its content at each timestamp. */
final class RandomWriter {
    static final List<String> WORDS =
            List.of("refund", "kettle", "late", "order", "invoice", "broken", "toaster", "parcel");

    private final TidemarkClient client;
    private final String collection;
    private final int idCount;
    private final Random random = new Random(1);
    private final NavigableMap<Long, WriteRequest> requestsByTs = new ConcurrentSkipListMap<>();

    /** A document, or a delete if that is null, with the id's recorded version. */
    record Entry(@Nullable Document document, @Nullable Long version) {}

    RandomWriter(TidemarkClient client, String collection, int idCount) {
        this.client = client;
        this.collection = collection;
        this.idCount = idCount;
    }

    /** Returns the commit timestamp. A third of the ids never get a version. */
    @CanIgnoreReturnValue
    long writeOperations(int operationCount) {
        List<Document> upserts = new ArrayList<>();
        List<String> deletes = new ArrayList<>();
        List<VersionedDelete> versionedDeletes = new ArrayList<>();
        List<Patch> patches = new ArrayList<>();
        for (int index :
                random.ints(0, idCount).distinct().limit(operationCount).toArray()) {
            String id = "d" + index;
            long version = random.nextLong(2L * requestsByTs.size() + 4);
            String text = random.ints(random.nextInt(9), 0, WORDS.size())
                    .mapToObj(WORDS::get)
                    .collect(Collectors.joining(" "));
            Document document =
                    new Document(id, text, Map.of("open", random.nextBoolean(), "tags", List.of("tag" + version)));
            switch (random.nextInt(index % 3 == 0 ? 6 : 12)) {
                case 0 -> deletes.add(id);
                case 1, 2 -> patches.add(new Patch(id, Map.of("priority", version)).withRemoval("open"));
                case 3, 4, 5 -> upserts.add(document);
                case 6 -> versionedDeletes.add(new VersionedDelete(id, version));
                default -> upserts.add(document.withVersion(version));
            }
        }
        WriteRequest request = new WriteRequest(upserts, deletes)
                .plusVersionedDeletes(versionedDeletes)
                .withPatches(patches);
        long commitTs = client.write(collection, request.withTimeoutMs(30_000));
        requestsByTs.put(commitTs, request);
        return commitTs;
    }

    Map<String, Entry> computeContent(long snapshotTs) {
        Map<String, Entry> content = new TreeMap<>();
        requestsByTs.headMap(snapshotTs, true).values().forEach(request -> applyRequest(content, request));
        content.values().removeIf(new Entry(null, null)::equals);
        return content;
    }

    /** Returns the {@code commit_ts} of each live document after all writes. */
    Map<String, Long> computeCommitTimestamps() {
        Map<String, Entry> content = new TreeMap<>();
        IdentityHashMap<Entry, Long> timestamps = new IdentityHashMap<>();
        requestsByTs.forEach((commitTs, request) -> {
            applyRequest(content, request);
            content.values().forEach(entry -> timestamps.putIfAbsent(entry, commitTs));
        });
        return Maps.transformValues(Maps.filterValues(content, entry -> entry.document() != null), timestamps::get);
    }

    private static void applyRequest(Map<String, Entry> content, WriteRequest request) {
        request.upserts()
                .forEach(upsert -> applyWrite(content, upsert.id(), upsert.withVersion(null), upsert.version()));
        request.deletes()
                .forEach(id ->
                        applyWrite(content, id, null, request.deleteVersions().get(id)));
        for (Patch patch : request.patches()) {
            Document document =
                    content.getOrDefault(patch.id(), new Entry(null, null)).document();
            if (document != null) {
                Map<String, Object> attributes = new HashMap<>(document.attributes());
                patch.attributes().forEach((name, value) -> attributes.compute(name, (_, _) -> value));
                applyWrite(content, patch.id(), new Document(patch.id(), document.text(), attributes), null);
            }
        }
    }

    private static void applyWrite(
            Map<String, Entry> content, String id, @Nullable Document document, @Nullable Long version) {
        Long recorded = content.getOrDefault(id, new Entry(null, null)).version();
        if (version == null || recorded == null || version >= recorded + (document == null ? 0 : 1)) {
            content.put(id, new Entry(document, version == null ? recorded : version));
        }
    }

    /** Scans a snapshot with every acknowledged write. */
    static Map<String, Entry> scanContent(TidemarkClient client, String collection) {
        Map<String, Entry> content = new TreeMap<>();
        ScanRequest request =
                ScanRequest.DEFAULT.withMinTs(client.getCollection(collection).snapshotTs());
        for (ScanResponse page : client.scanPages(collection, request)) {
            page.documents()
                    .forEach(stored -> content.put(
                            stored.id(), new Entry(stored.toDocument().withVersion(null), stored.version())));
            page.deletes().forEach(delete -> content.put(delete.id(), new Entry(null, delete.version())));
        }
        return content;
    }
}
