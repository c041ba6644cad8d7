package io.tidemark.verifier;

import io.tidemark.client.Document;
import io.tidemark.client.Filter;
import io.tidemark.client.SearchMode;
import io.tidemark.client.SearchRequest;
import io.tidemark.client.WriteRequest;
import io.tidemark.verifier.history.History;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** One client's random requests. Ids are skewed, so that some documents change many times a second. */
final class TrafficGenerator {
    static final int DOCUMENT_ID_COUNT = 3000;
    private static final AtomicLong NEXT_MARKER = new AtomicLong();
    private static final List<String> STATUSES = List.of("open", "pending", "closed");
    private static final List<Filter> FILTERS = List.of(
            new Filter.Equal("status", "open"),
            new Filter.In("tags", List.of("tag-1", "tag-2")),
            new Filter.And(List.of(
                    new Filter.Range("priority", null, 2L, 4L, null),
                    new Filter.Not(new Filter.Equal("status", "closed")))),
            new Filter.Or(List.of(new Filter.Equal("priority", 0L), new Filter.Equal("missing", true))));

    private final SplittableRandom random;
    private final List<String> texts;

    TrafficGenerator(SplittableRandom random, List<String> texts) {
        this.random = random;
        this.texts = texts;
    }

    /** Fewer texts than documents, so that scores tie. */
    static List<String> generateTexts(SplittableRandom random) {
        return Stream.generate(() -> Stream.generate(() -> "w" + (int) Math.pow(800, random.nextDouble()))
                        .limit((long) Math.pow(120, random.nextDouble()) - 1)
                        .collect(Collectors.joining(" ")))
                .limit(DOCUMENT_ID_COUNT / 2)
                .toList();
    }

    static String formatId(int index) {
        return "t-" + index;
    }

    static WriteRequest createMarkedWrite(List<Document> upserts, List<String> deletes) {
        List<String> markedDeletes = new ArrayList<>(deletes);
        markedDeletes.add(History.MARKER_PREFIX + NEXT_MARKER.getAndIncrement());
        return new WriteRequest(upserts, markedDeletes);
    }

    boolean drawChance(double probability) {
        return random.nextDouble() < probability;
    }

    <T> T pickElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    Document generateDocument(String id) {
        return new Document(
                id,
                pickElement(texts),
                Map.of(
                        "status", pickElement(STATUSES),
                        "priority", random.nextLong(5),
                        "tags", List.of("tag-" + random.nextInt(4), "tag-" + random.nextInt(4, 8))));
    }

    List<String> generateIds(int count) {
        return Stream.generate(() -> formatId((int) (DOCUMENT_ID_COUNT * Math.pow(random.nextDouble(), 3))))
                .distinct()
                .limit(count)
                .toList();
    }

    /** Returns a create or edit, a delete, a merge of two tickets or a batch. */
    WriteRequest generateWrite() {
        int kind = random.nextInt(20);
        int upsertCount = kind < 2 ? 0 : kind < 19 ? 1 : 12;
        int deleteCount = kind < 7 ? 1 : kind < 19 ? 0 : 2;
        List<String> ids = generateIds(upsertCount + deleteCount);
        return createMarkedWrite(
                ids.subList(0, upsertCount).stream().map(this::generateDocument).toList(),
                ids.subList(upsertCount, ids.size()));
    }

    int generatePageCount() {
        return drawChance(0.03) ? random.nextInt(2, 8) : 1;
    }

    SearchRequest generateSearch() {
        List<String> words = Arrays.asList(pickElement(texts).split("\\s+", -1));
        int startIndex = random.nextInt(words.size());
        int endIndex = Math.min(words.size(), startIndex + (drawChance(0.1) ? 40 : random.nextInt(1, 6)));
        String query = String.join(" ", words.subList(startIndex, endIndex));
        // A script without spaces could otherwise exceed the token limit.
        return SearchRequest.of(query.codePoints()
                        .limit(400)
                        .mapToObj(Character::toString)
                        .collect(Collectors.joining()))
                .withMode(drawChance(0.4) ? SearchMode.HYBRID : pickElement(List.of(SearchMode.values())))
                .withLimit(pickElement(List.of(3, 10, 10, 30)))
                .withExact(drawChance(0.7))
                .withFilter(drawChance(0.3) ? pickElement(FILTERS) : null);
    }
}
