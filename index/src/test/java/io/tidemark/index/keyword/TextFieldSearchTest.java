package io.tidemark.index.keyword;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.tidemark.api.Limits;
import io.tidemark.api.TextFields;
import io.tidemark.api.log.Mutation;
import io.tidemark.api.proto.AnalyzerKind;
import io.tidemark.api.proto.Attributes;
import io.tidemark.api.proto.FetchRequest;
import io.tidemark.api.proto.KeywordRequest;
import io.tidemark.api.proto.Operation;
import io.tidemark.api.proto.StoredDocument;
import io.tidemark.api.proto.Texts;
import io.tidemark.index.partition.PartitionIndex;
import io.tidemark.index.partition.PartitionOptions;
import io.tidemark.index.partition.PartitionSnapshot;
import io.tidemark.index.segment.Retention;
import io.tidemark.index.spi.PartitionSources;
import io.tidemark.index.spi.PartitionSources.Source;
import io.tidemark.index.spi.RowVersion;
import io.tidemark.index.stored.StoredTextComponent;
import io.tidemark.text.Analyzer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares searches of text fields with brute force on the selected fields, each repeated as often as its weight says. */
class TextFieldSearchTest {
    private static final List<Integer> FIELD_NUMBERS = List.of(0, 1, Limits.MAX_TEXT_FIELD_COUNT - 1);
    private static final String FIELD_SEPARATOR = "|";

    @TempDir
    Path directory;

    private List<Integer> weights = List.of(3, 1, Limits.MAX_TEXT_FIELD_WEIGHT);

    private record Upsert(long collectionId, ByteString id, long commitTs, String texts, Attributes attributes) {}

    static IntStream listSeeds() {
        return IntStream.range(0, Integer.getInteger("keyword.seedCount", 4));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void conditionsEqualBruteForceWhileDocumentsAreReplacedAndPatched(int seed) throws IOException {
        Random random = new Random(seed * 7919L);
        weights = List.of(1 + random.nextInt(5), 1, 1 + random.nextInt(Limits.MAX_TEXT_FIELD_WEIGHT));
        AnalyzerKind analyzer = seed % 2 == 0 ? AnalyzerKind.STANDARD : AnalyzerKind.ENGLISH;
        int vocabularySize = 8 << random.nextInt(7);
        List<Upsert> history = new ArrayList<>();
        try (PartitionIndex index = openPartition(64 << random.nextInt(5))) {
            for (int round = 0; round < 30; round++) {
                for (int count = random.nextInt(1, 100); count > 0; count--) {
                    applyRandomOperation(index, random, analyzer, vocabularySize, history);
                }
                int fieldMask = generateFieldMask(random);
                List<NaiveConditionalSearch.Document> documents = history.stream()
                        .map(upsert -> projectDocument(upsert, analyzer, fieldMask))
                        .toList();
                for (int query = 0; query < 5; query++) {
                    ConditionalSearchTest.assertPagesAreExact(
                            documents,
                            index,
                            Math.max(0, index.getAppliedTs() - random.nextInt(1 << random.nextInt(11))),
                            ConditionalSearchTest.generateRequest(random, analyzer, vocabularySize)
                                    .setTextFieldMask(fieldMask));
                }
            }
        }
    }

    /** Seed 0 has enough rows for several ranges, which differ between the stored block and each view. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void hitsStatisticsAndCandidatesEqualBruteForce(int seed) throws IOException {
        Random random = new Random(seed);
        List<Version> versions = new ArrayList<>();
        for (int row = 0, rowCount = seed % 4 == 0 ? 14_000 : random.nextInt(1, 1500); row < rowCount; row++) {
            String texts = IntStream.of(
                            random.nextInt(6), (int) Math.exp(random.nextGaussian(2, 1.2)), random.nextInt(40) / 38)
                    .mapToObj(count -> String.join(" ", generateTokens(random, count)))
                    .collect(Collectors.joining(FIELD_SEPARATOR));
            long commitTs = random.nextInt(1, 50);
            versions.add(new Version(
                    1,
                    ByteString.copyFromUtf8("t-" + row),
                    texts,
                    random.nextInt(100),
                    commitTs,
                    random.nextInt(4) == 0 ? commitTs + random.nextInt(1, 50) : Long.MAX_VALUE));
        }
        List<Source<KeywordIndex>> layouts = createLayouts(versions);
        for (int fieldMask : new int[] {TextFields.ALL_FIELDS, 0b01, 0b11, generateFieldMask(random)}) {
            NaiveScorer scorer = createScorer(versions, fieldMask);
            for (int query = 0; query < 12; query++) {
                KeywordRequest.Builder request = NaiveScorer.createRequest(
                                1 + random.nextInt(50), generateTokens(random, 1 + random.nextInt(query < 3 ? 60 : 4)))
                        .setTextFieldMask(fieldMask);
                if (random.nextInt(3) == 0) {
                    request.setFilter(RowVersion.createRangeFilter(1, 20));
                }
                scorer.assertSearchIsExact(
                        List.of(new PartitionSources<>(List.of(layouts.get(query % layouts.size())))),
                        1,
                        random.nextInt(20, 120),
                        request);
            }
        }
    }

    @Test
    void scoresLongAndEmptyFields() throws IOException {
        Random random = new Random(1);
        List<Version> versions = IntStream.of(0, 1, 126, 127, 128, 254, 3000, 655, 656, 2000, 656, 700)
                .mapToObj(count -> new Version(
                        1,
                        ByteString.copyFromUtf8("t-" + random.nextInt()),
                        String.join(FIELD_SEPARATOR, "", "b ".repeat(count), "a ".repeat(count) + "b"),
                        0,
                        1,
                        Long.MAX_VALUE))
                .toList();
        for (Source<KeywordIndex> source : createLayouts(versions)) {
            for (int fieldMask : new int[] {TextFields.ALL_FIELDS, 0b01, 0b10, 0b10 | (1 << FIELD_NUMBERS.getLast())}) {
                createScorer(versions, fieldMask)
                        .assertSearchIsExact(
                                List.of(new PartitionSources<>(List.of(source))),
                                1,
                                1,
                                NaiveScorer.createRequest(3, List.of("b", "a")).setTextFieldMask(fieldMask));
            }
        }
    }

    @Test
    void fetchesOnlyTheSelectedFields() throws IOException {
        ByteString id = ByteString.copyFromUtf8("t");
        try (PartitionIndex index = openPartition(64)) {
            Operation upsert = Operation.newBuilder()
                    .setId(id)
                    .setText(encodeTexts("subject|body|notes"))
                    .build();
            index.applyMutations(List.of(new Mutation(1, 1, upsert)), 1);
            try (PartitionSnapshot snapshot = index.acquireSnapshot(1)) {
                StoredDocument document = Objects.requireNonNull(snapshot.fetchDocument(
                        1, id, FetchRequest.newBuilder().setTextFieldMask(0b11).build()));
                assertThat(TextFields.listFields(document.getText()))
                        .extracting(field -> field.getText().toStringUtf8())
                        .containsExactly("subject", "body");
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

    private void applyRandomOperation(
            PartitionIndex index, Random random, AnalyzerKind analyzer, int vocabularySize, List<Upsert> history)
            throws IOException {
        long commitTs = index.getAppliedTs() + 1;
        long collectionId = random.nextInt(8) == 0 ? 2 : 1;
        ByteString id = ByteString.copyFromUtf8("t-" + random.nextInt(random.nextInt(3) == 0 ? 50 : 3000));
        Optional<Upsert> patched = history.reversed().stream()
                .filter(upsert ->
                        upsert.collectionId() == collectionId && upsert.id().equals(id))
                .findFirst()
                .filter(_ -> random.nextBoolean());
        String texts = patched.map(Upsert::texts)
                .orElseGet(() -> FIELD_NUMBERS.stream()
                        .map(_ -> ConditionalSearchTest.generateText(random, random.nextInt(5), vocabularySize))
                        .collect(Collectors.joining(FIELD_SEPARATOR)));
        Attributes attributes =
                patched.map(Upsert::attributes).orElseGet(() -> ConditionalSearchTest.generateAttributes(random));
        Operation.Builder operation =
                Operation.newBuilder().setId(id).setAnalyzer(analyzer).setIsPatch(patched.isPresent());
        if (patched.isEmpty()) {
            operation.setText(encodeTexts(texts)).setAttributes(attributes.toByteString());
        }
        history.add(new Upsert(collectionId, id, commitTs, texts, attributes));
        index.applyMutations(List.of(new Mutation(commitTs, collectionId, operation.build())), commitTs);
    }

    /** Returns a head, a flushed segment and a merged one, each with all of {@code versions}. */
    private List<Source<KeywordIndex>> createLayouts(List<Version> versions) throws IOException {
        List<Source<KeywordIndex>> parts = new ArrayList<>();
        for (List<Version> part : Lists.partition(versions, 1 + versions.size() / 2)) {
            parts.add(KeywordSources.writeSegment(
                    List.of(KeywordSources.createHead(part, this::encodeTexts)), _ -> true));
        }
        Source<KeywordIndex> head = KeywordSources.createHead(versions, this::encodeTexts);
        return List.of(
                head,
                KeywordSources.writeSegment(List.of(head), _ -> true),
                KeywordSources.writeSegment(parts, _ -> true));
    }

    private NaiveScorer createScorer(List<Version> versions, int fieldMask) {
        return new NaiveScorer(versions.stream()
                .map(version -> new Version(
                        version.collectionId(),
                        version.id(),
                        repeatByWeight(version.text(), fieldMask),
                        version.attribute(),
                        version.commitTs(),
                        version.endTs()))
                .toList());
    }

    private NaiveConditionalSearch.Document projectDocument(Upsert upsert, AnalyzerKind analyzer, int fieldMask) {
        List<ByteString> weightedTokens = new ArrayList<>();
        List<ByteString> unstemmedTokens = new ArrayList<>();
        List<List<ByteString>> tokensByField = new ArrayList<>();
        for (Texts.Entry field : listFields(upsert.texts(), fieldMask)) {
            tokensByField.add(Analyzer.listTokens(analyzer, field.getText()));
            Collections.nCopies(field.getWeight(), tokensByField.getLast()).forEach(weightedTokens::addAll);
            unstemmedTokens.addAll(Analyzer.listTokens(AnalyzerKind.STANDARD, field.getText()));
        }
        return new NaiveConditionalSearch.Document(
                upsert.collectionId(),
                upsert.id(),
                upsert.commitTs(),
                weightedTokens,
                unstemmedTokens,
                tokensByField,
                upsert.attributes());
    }

    private String repeatByWeight(String texts, int fieldMask) {
        return listFields(texts, fieldMask).stream()
                .map(field -> (field.getText().toStringUtf8() + " ").repeat(field.getWeight()))
                .collect(Collectors.joining());
    }

    private ByteString encodeTexts(String texts) {
        return TextFields.encodeFields(listFields(texts, TextFields.ALL_FIELDS));
    }

    private List<Texts.Entry> listFields(String texts, int fieldMask) {
        List<String> values = Splitter.on(FIELD_SEPARATOR).splitToList(texts);
        return IntStream.range(0, values.size())
                .filter(i -> fieldMask == TextFields.ALL_FIELDS || ((fieldMask >>> FIELD_NUMBERS.get(i)) & 1) != 0)
                .mapToObj(i -> Texts.Entry.newBuilder()
                        .setName("field" + i)
                        .setNumber(FIELD_NUMBERS.get(i))
                        .setWeight(weights.get(i))
                        .setText(ByteString.copyFromUtf8(values.get(i)))
                        .build())
                .toList();
    }

    private static int generateFieldMask(Random random) {
        return FIELD_NUMBERS.stream()
                .mapToInt(number -> random.nextInt(2) << number)
                .sum();
    }

    /** The sizes of the tokens are around a word's, where a tag moves their last byte to the next word. */
    private static List<String> generateTokens(Random random, int count) {
        return random.doubles(count)
                .mapToInt(exponent -> (int) Math.pow(2000, exponent))
                .mapToObj(rank -> "w".repeat(rank % 16) + rank)
                .toList();
    }
}
