package io.tidemark.index.keyword;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tidemark.api.KeywordRequests;
import io.tidemark.api.Limits;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.log.Mutation;
import io.tidemark.api.proto.AnalyzerKind;
import io.tidemark.api.proto.Attribute;
import io.tidemark.api.proto.Attributes;
import io.tidemark.api.proto.Hits;
import io.tidemark.api.proto.KeywordRequest;
import io.tidemark.api.proto.Operation;
import io.tidemark.api.proto.StringList;
import io.tidemark.api.proto.TextConditions;
import io.tidemark.api.proto.Value;
import io.tidemark.index.partition.PartitionIndex;
import io.tidemark.index.partition.PartitionOptions;
import io.tidemark.index.partition.PartitionSnapshot;
import io.tidemark.index.segment.Retention;
import io.tidemark.index.spi.RowVersion;
import io.tidemark.index.stored.StoredTextComponent;
import io.tidemark.text.Analyzer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares conditions, sorts, counts and facets on a real partition with {@link NaiveConditionalSearch}. */
class ConditionalSearchTest {
    private static final List<String> FIELDS = List.of("bucket", "mixed", "rare", "absent", "f".repeat(70));

    @TempDir
    Path directory;

    private final List<NaiveConditionalSearch.Document> documents = new ArrayList<>();

    static IntStream listSeeds() {
        return IntStream.range(0, Integer.getInteger("keyword.seedCount", 4));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void equalsBruteForceOnAnyLayoutAndSnapshot(int seed) throws IOException {
        Random random = new Random(seed * 7919L);
        AnalyzerKind analyzer = seed % 2 == 0 ? AnalyzerKind.STANDARD : AnalyzerKind.ENGLISH;
        int vocabularySize = 8 << random.nextInt(9);
        try (PartitionIndex index = openPartition(64 << random.nextInt(5))) {
            for (int round = 0; round < 6; round++) {
                applyRandomOperations(index, random, analyzer, vocabularySize, 1 + random.nextInt(1500));
                for (int query = 0; query < 25; query++) {
                    long snapshotTs = Math.max(0, index.getAppliedTs() - random.nextInt(1 << random.nextInt(12)));
                    assertPagesAreExact(index, snapshotTs, generateRequest(random, analyzer, vocabularySize));
                }
            }
        }
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void sortsEveryTypeAndScoresLongQueries(int seed) throws IOException {
        Random random = new Random(seed);
        try (PartitionIndex index = openPartition(256)) {
            applyRandomOperations(index, random, AnalyzerKind.STANDARD, 100, 900);
            for (int query = 0; query < 20; query++) {
                KeywordRequest.Builder request = generateRequest(random, AnalyzerKind.STANDARD, 100);
                if (query % 4 == 0) {
                    IntStream.range(0, 1025)
                            .forEach(term -> request.addTerms(ByteString.copyFromUtf8("absent" + term)));
                    request.clearSort().getConditionsBuilder().setMatch(TextConditions.Match.ANY);
                    if (!KeywordRequests.computesAllMatches(request.build())) {
                        // Only a request with conditions has candidate ids.
                        request.clearCandidateIds();
                    }
                } else {
                    request.getSortBuilder().setField("mixed").setIsAscending(random.nextBoolean());
                }
                assertPagesAreExact(index, 900 - query, request);
            }
        }
    }

    @Test
    void coversSeveralBlocksAndLimitsFacetValues() throws IOException {
        Random random = new Random(1);
        int rowCount = Limits.MAX_FACET_VALUE_COUNT + 1;
        try (PartitionIndex index = openPartition(rowCount)) {
            List<Mutation> mutations = new ArrayList<>();
            for (int row = 0; row < rowCount; row++) {
                Attributes attributes = generateAttributes(random).toBuilder()
                        .addEntries(Attribute.newBuilder().setName("serial").setValue(createInteger(row)))
                        .build();
                mutations.add(
                        recordUpsert(1, 1, "t-" + row, AnalyzerKind.STANDARD, generateText(random, 3, 50), attributes));
            }
            index.applyMutations(mutations, 1);
            index.applyMutations(
                    List.of(recordUpsert(2, 2, "t", AnalyzerKind.STANDARD, "", generateAttributes(random))), 2);
            for (int query = 0; query < 12; query++) {
                assertPagesAreExact(index, 2, generateRequest(random, AnalyzerKind.STANDARD, 50));
            }
            // These filters select no row of one block, or nearly all rows. The repeat is answered from the cache.
            for (int minimum : new int[] {30, 90_000, 90_000}) {
                KeywordRequest.Builder filtered = NaiveScorer.createRequest(20, List.of("refunding", "pony"));
                filtered.getFilterBuilder()
                        .getRangeBuilder()
                        .setField("serial")
                        .setMinimum(minimum)
                        .setMaximum(99_990);
                assertPagesAreExact(index, 2, filtered);
                assertPagesAreExact(index, 2, filtered.setReturnsMatchCount(true));
            }
            KeywordRequest request = KeywordRequest.newBuilder()
                    .setConditions(TextConditions.newBuilder().setMatch(TextConditions.Match.FILTER))
                    .addFacetFields("serial")
                    .build();
            assertThatThrownBy(() -> searchHits(index, 2, request))
                    .isInstanceOf(TidemarkException.class)
                    .hasMessageContaining("serial");
        }
    }

    @Test
    void stopsVerifyingPhrasesOnceAbandoned() throws IOException {
        try (PartitionIndex index = openPartition(64)) {
            index.applyMutations(
                    List.of(recordUpsert(1, 1, "t", AnalyzerKind.STANDARD, "a b", Attributes.getDefaultInstance())), 1);
            KeywordRequest.Builder request = NaiveScorer.createRequest(1, List.of("a", "b"));
            request.getConditionsBuilder().addRequiredPhrasesBuilder().addAllTokens(request.getTermsList());
            try (PartitionSnapshot snapshot = index.acquireSnapshot(1)) {
                assertThatThrownBy(() -> KeywordSearch.searchHits(
                                List.of(snapshot.getSources(KeywordComponent.INSTANCE)),
                                1,
                                1,
                                request.build(),
                                List.of(false, true).iterator()::next,
                                _ -> {}))
                        .isInstanceOf(TidemarkException.class)
                        .hasMessageContaining("timeout_ms while it checked phrases");
            }
        }
    }

    @Test
    void readsOnlyTextsWithEveryCharacterOfAChinesePhrase() throws IOException {
        List<String> characters = List.of("目", "的", "人", "𠮷", "の", "ロ");
        Random random = new Random(1);
        List<String> texts = new ArrayList<>();
        try (PartitionIndex index = openPartition(700)) {
            for (int ts = 1; ts <= 2000; ts++) {
                // The first characters are the rarest.
                String text = random.doubles(8)
                        .mapToObj(fraction -> characters.get((int) (Math.sqrt(fraction) * characters.size()))
                                + (random.nextInt(4) == 0 ? "，" : "")
                                + (random.nextInt(4) == 0 ? Character.toString(0x5000 + random.nextInt(200)) : ""))
                        .collect(Collectors.joining());
                texts.add(text.replace("，", ""));
                index.applyMutations(
                        List.of(recordUpsert(
                                ts, 1, "t-" + ts, AnalyzerKind.STANDARD, "é " + text, Attributes.getDefaultInstance())),
                        ts);
            }
            for (int query = 0; query < 100; query++) {
                List<String> phrase = random.ints(1 + query % 3, 0, characters.size())
                        .mapToObj(characters::get)
                        .toList();
                KeywordRequest.Builder request =
                        KeywordRequest.newBuilder().setHitCount(1).setReturnsMatchCount(true);
                request.getConditionsBuilder()
                        .setMatch(TextConditions.Match.FILTER)
                        .addRequiredPhrasesBuilder()
                        .addAllTokens(
                                phrase.stream().map(ByteString::copyFromUtf8).toList());
                // The search checks its timeout before each text that it reads, and a few times for each block.
                AtomicInteger checkCount = new AtomicInteger();
                try (PartitionSnapshot snapshot = index.acquireSnapshot(2000)) {
                    Hits hits = KeywordSearch.searchHits(
                            List.of(snapshot.getSources(KeywordComponent.INSTANCE)),
                            1,
                            2000,
                            request.build(),
                            () -> checkCount.incrementAndGet() < 0,
                            _ -> {});

                    assertThat(hits.getMatchCount())
                            .as("matches of %s", phrase)
                            .isEqualTo(texts.stream()
                                    .filter(text -> text.contains(String.join("", phrase)))
                                    .count());
                }
                long candidateCount = texts.stream()
                        .filter(text -> phrase.stream().allMatch(text::contains))
                        .count();
                assertThat(checkCount.longValue())
                        .as("texts read for %s", phrase)
                        .isLessThan(50 + (phrase.size() == 1 ? 0 : candidateCount));
            }
        }
    }

    private PartitionIndex openPartition(int headOperationLimit) throws IOException {
        return new PartitionIndex(
                directory.resolve("segments"),
                directory.resolve("runs"),
                new PartitionOptions(
                        List.of(KeywordComponent.INSTANCE, StoredTextComponent.INSTANCE),
                        () -> Retention.KEEP_ALL,
                        Runnable::run,
                        Runnable::run,
                        headOperationLimit));
    }

    private void assertPagesAreExact(PartitionIndex index, long snapshotTs, KeywordRequest.Builder request) {
        assertPagesAreExact(documents, index, snapshotTs, request);
    }

    static void assertPagesAreExact(
            List<NaiveConditionalSearch.Document> documents,
            PartitionIndex index,
            long snapshotTs,
            KeywordRequest.Builder request) {
        NaiveConditionalSearch expected = new NaiveConditionalSearch(documents, 1, snapshotTs, request.build());
        int matchCount = expected.getMatchCount();
        for (int start :
                new int[] {0, Math.min(matchCount, request.getHitCount()), matchCount / 2, Math.max(0, matchCount - 3)
                }) {
            if (start > 0) {
                request.setAfter(expected.createCursor(start - 1));
            } else {
                request.clearAfter();
            }
            assertThat(NaiveConditionalSearch.sortFacets(searchHits(index, snapshotTs, request.build())))
                    .as("%s at %s", request, snapshotTs)
                    .isEqualTo(expected.createPage(start));
        }
    }

    private static Hits searchHits(PartitionIndex index, long snapshotTs, KeywordRequest request) {
        try (PartitionSnapshot snapshot = index.acquireSnapshot(snapshotTs)) {
            return KeywordSearch.searchHits(
                    List.of(snapshot.getSources(KeywordComponent.INSTANCE)), 1, snapshotTs, request);
        }
    }

    private void applyRandomOperations(
            PartitionIndex index, Random random, AnalyzerKind analyzer, int vocabularySize, int operationCount)
            throws IOException {
        String duplicateText = generateText(random, 4, vocabularySize);
        for (int i = 0; i < operationCount; i++) {
            long commitTs = index.getAppliedTs() + 1;
            long collectionId = random.nextInt(8) == 0 ? 2 * random.nextInt(2) : 1;
            String id = "t-" + random.nextInt(random.nextInt(4) == 0 ? 50 : 5000);
            String text =
                    random.nextInt(6) == 0 ? duplicateText : generateText(random, random.nextInt(12), vocabularySize);
            Mutation mutation = recordUpsert(commitTs, collectionId, id, analyzer, text, generateAttributes(random));
            index.applyMutations(List.of(mutation), commitTs);
        }
    }

    private Mutation recordUpsert(
            long commitTs, long collectionId, String id, AnalyzerKind analyzer, String text, Attributes attributes) {
        ByteString idBytes = ByteString.copyFromUtf8(id);
        documents.add(new NaiveConditionalSearch.Document(
                collectionId,
                idBytes,
                commitTs,
                listTokens(analyzer, text),
                listTokens(AnalyzerKind.STANDARD, text),
                List.of(listTokens(analyzer, text)),
                attributes));
        return new Mutation(
                commitTs,
                collectionId,
                Operation.newBuilder()
                        .setId(idBytes)
                        .setAnalyzer(analyzer)
                        .setText(ByteString.copyFromUtf8(text))
                        .setAttributes(attributes.toByteString())
                        .build());
    }

    static KeywordRequest.Builder generateRequest(Random random, AnalyzerKind analyzer, int vocabularySize) {
        TextConditions.Builder conditions =
                TextConditions.newBuilder().setAnalyzer(analyzer).setMatchValue(random.nextInt(3));
        List<ByteString> tokens =
                new ArrayList<>(listTokens(analyzer, generateText(random, random.nextInt(3), vocabularySize)));
        while (random.nextInt(4) == 0) {
            List<ByteString> phrase = listTokens(analyzer, generateText(random, 1 + random.nextInt(2), 6));
            conditions.addRequiredPhrasesBuilder().addAllTokens(phrase);
            tokens.addAll(phrase);
        }
        while (random.nextInt(4) == 0) {
            conditions
                    .addExcludedPhrasesBuilder()
                    .addAllTokens(listTokens(analyzer, generateText(random, 1 + random.nextInt(3), 12)));
        }
        IntStream.range(0, Set.copyOf(tokens).size())
                .forEach(term -> conditions.addRequiredClausesBuilder().addTermIndexes(term));
        if (random.nextBoolean()) {
            String word = generateText(random, 1, vocabularySize);
            String prefix = word.substring(0, 1 + random.nextInt(word.length()));
            ByteString term = listTokens(analyzer, prefix).getFirst();
            conditions.setPrefix(ByteString.copyFromUtf8(prefix));
            tokens.add(term);
            conditions
                    .getPrefixClauseBuilder()
                    .addTermIndexes(tokens.stream().distinct().toList().indexOf(term));
        }
        KeywordRequest.Builder request = KeywordRequest.newBuilder()
                .addAllTerms(tokens.stream().distinct().toList())
                .setConditions(conditions)
                .setHitCount(1 + random.nextInt(1 << random.nextInt(8)))
                .setReturnsMatchCount(random.nextInt(4) == 0);
        if (random.nextInt(3) == 0) {
            request.setFilter(RowVersion.createRangeFilter(1, random.nextInt(1 << random.nextInt(8))));
        }
        if (random.nextInt(3) == 0) {
            request.getSortBuilder()
                    .setField(FIELDS.get(random.nextInt(FIELDS.size())))
                    .setIsAscending(random.nextBoolean());
        }
        if (random.nextInt(4) == 0) {
            request.addAllFacetFields(FIELDS);
        }
        if (KeywordRequests.computesAllMatches(request.build()) && random.nextInt(5) == 0) {
            random.ints(300, 0, 1 << random.nextInt(6, 13))
                    .forEach(id -> request.addCandidateIds(ByteString.copyFromUtf8("t-" + id)));
        }
        return request;
    }

    /** Words share prefixes of up to 12 bytes, and some have a suffix that the stemmer removes or changes. */
    static String generateText(Random random, int wordCount, int vocabularySize) {
        List<String> stems = List.of("re", "refund", "pon", "é", "international");
        List<String> suffixes = List.of("", "ing", "y", "ies");
        return Stream.generate(() -> (int) Math.pow(vocabularySize, random.nextDouble()))
                .limit(wordCount)
                .map(rank -> stems.get(rank % 5) + (rank < 40 ? "" : rank) + suffixes.get(rank % 4))
                .collect(Collectors.joining(" "));
    }

    static List<ByteString> listTokens(AnalyzerKind analyzer, String text) {
        List<ByteString> tokens = new ArrayList<>();
        Analyzer.tokenizeText(
                analyzer,
                ByteString.copyFromUtf8(text),
                (buffer, offset, length) -> tokens.add(ByteString.copyFrom(buffer, offset, length)));
        return tokens;
    }

    static Attributes generateAttributes(Random random) {
        Attributes.Builder attributes = Attributes.newBuilder();
        attributes.addEntriesBuilder().setName("bucket").setValue(createInteger(random.nextInt(100)));
        attributes
                .addEntriesBuilder()
                .setName(FIELDS.get(random.nextInt(4) > 0 ? 1 : 4))
                .setValue(generateValue(random));
        if (random.nextInt(50) == 0) {
            attributes.addEntriesBuilder().setName("rare").setValue(createInteger(random.nextLong()));
        }
        return attributes.build();
    }

    private static Value generateValue(Random random) {
        Supplier<String> strings = () ->
                "y".repeat(random.nextInt(2)) + "x".repeat(32 * random.nextInt(4)) + (random.nextBoolean() ? "" : "é");
        return switch (random.nextInt(6)) {
            case 0 -> Value.newBuilder().setBooleanValue(random.nextBoolean()).build();
            case 1 -> Value.newBuilder().setStringValue(strings.get()).build();
            case 2 ->
                Value.newBuilder()
                        .setStringList(StringList.newBuilder()
                                .addAllValues(Stream.generate(strings)
                                        .limit(random.nextInt(4))
                                        .toList()))
                        .build();
            case 3 -> createInteger(random.nextBoolean() ? Long.MIN_VALUE : Long.MAX_VALUE);
            default -> createInteger(random.nextInt(-3, 4));
        };
    }

    private static Value createInteger(long value) {
        return Value.newBuilder().setIntegerValue(value).build();
    }
}
