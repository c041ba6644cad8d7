package io.tidemark.verifier;

import io.tidemark.client.Analyzer;
import io.tidemark.client.ClientOptions;
import io.tidemark.client.CollectionSettings;
import io.tidemark.verifier.history.History;
import java.io.Writer;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/**
 * Runs traffic on two collections that span all partitions, one with default settings and one with stemming
 * and client vectors. Beside them, a one-partition collection is dropped and re-created with other settings again and
 * again. Another one has texts from a template, whose terms have extreme weights, and a last one has text fields. It touches no other collection.
 *
 * @param texts the documents' texts; empty for generated ones
 */
public record Verification(
        List<URI> brokers, Duration duration, int writerCount, int searcherCount, long seed, List<String> texts) {
    private static final Duration THINK_TIME = Duration.ofMillis(20);
    private static final Duration SHORT_LIFETIME = Duration.ofSeconds(15);
    private static final CollectionRun.Load SHORT_LIVED_LOAD = new CollectionRun.Load(2, 1, THINK_TIME);
    private static final CollectionRun.Load CUSTOMIZED_LOAD = new CollectionRun.Load(2, 2, THINK_TIME);
    private static final CollectionRun.Load TEXT_FIELDS_LOAD = new CollectionRun.Load(1, 1, THINK_TIME);
    private static final CollectionRun.Load TEMPLATE_LOAD = new CollectionRun.Load(1, 1, THINK_TIME);
    // The dimension counts are not multiples of a SIMD width.
    private static final CollectionSettings CUSTOMIZED_SETTINGS =
            new CollectionSettings(null, Analyzer.MULTILINGUAL_ENGLISH, 19);
    private static final Map<String, Integer> TEXT_FIELDS = Map.of("subject", 3, "body", 1, "notes", 2);
    private static final List<CollectionSettings> SHORT_LIVED_SETTINGS = List.of(
            new CollectionSettings(1, Analyzer.ENGLISH, null),
            new CollectionSettings(1, Analyzer.STANDARD, 70),
            new CollectionSettings(1, null, null),
            new CollectionSettings(1, null, null).withAnalyzer(Analyzer.MULTILINGUAL, 1),
            new CollectionSettings(1, Analyzer.MULTILINGUAL_ENGLISH, 5).withTextFields(TEXT_FIELDS));

    /** @param output receives every request and response as NDJSON; must be thread-safe */
    public VerificationReport verifyCluster(Writer output) throws InterruptedException, ExecutionException {
        return verifyCluster(ClientOptions.NO_RETRIES, output);
    }

    /** @param options supplies the API key, which needs admin access, and the trusted certificates */
    public VerificationReport verifyCluster(ClientOptions options, Writer output)
            throws InterruptedException, ExecutionException {
        SplittableRandom random = new SplittableRandom(seed);
        // Fewer texts than documents, so that scores tie.
        List<String> documentTexts =
                texts.isEmpty() ? TextGenerator.generateTexts(random, WriteGenerator.DOCUMENT_ID_COUNT / 2) : texts;
        String name = "verify-" + UUID.randomUUID();
        try (Recorder recorder = new Recorder(brokers, options, output);
                ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            SplittableRandom shortLivedRandom = random.split();
            Future<List<History>> shortLived =
                    executor.submit(() -> runShortLivedCollections(recorder, name, shortLivedRandom, documentTexts));
            CollectionRun customizedRun = new CollectionRun(
                    recorder, name + "-customized", CUSTOMIZED_SETTINGS, random.split(), documentTexts);
            Future<History> customized = executor.submit(() -> customizedRun.recordHistory(CUSTOMIZED_LOAD, duration));
            CollectionRun templateRun = new CollectionRun(
                    recorder,
                    name + "-template",
                    new CollectionSettings(1, null, null),
                    new SplittableRandom(seed),
                    TextGenerator.generateTemplateTexts(WriteGenerator.DOCUMENT_ID_COUNT));
            Future<History> template = executor.submit(() -> templateRun.recordHistory(TEMPLATE_LOAD, duration));
            CollectionRun fieldsRun = new CollectionRun(
                    recorder,
                    name + "-fields",
                    CollectionSettings.DEFAULT.withTextFields(TEXT_FIELDS),
                    new SplittableRandom(seed),
                    documentTexts);
            Future<History> fields = executor.submit(() -> fieldsRun.recordHistory(TEXT_FIELDS_LOAD, duration));
            CollectionRun run = new CollectionRun(recorder, name, CollectionSettings.DEFAULT, random, documentTexts);
            List<History> histories = new ArrayList<>();
            histories.add(run.recordHistory(new CollectionRun.Load(writerCount, searcherCount, THINK_TIME), duration));
            histories.add(customized.get());
            histories.add(template.get());
            histories.add(fields.get());
            histories.addAll(shortLived.get());
            VerificationReport report = VerificationReport.checkHistories(histories, run.getStopNanos());
            // After a violation the collections stay for inspection.
            if (report.violations().isEmpty()) {
                run.dropCollection();
                customizedRun.dropCollection();
                templateRun.dropCollection();
                fieldsRun.dropCollection();
            }
            return report;
        }
    }

    private List<History> runShortLivedCollections(
            Recorder recorder, String namePrefix, SplittableRandom random, List<String> documentTexts)
            throws InterruptedException, ExecutionException {
        Duration lifetime =
                duration.compareTo(SHORT_LIFETIME.multipliedBy(2)) < 0 ? duration.dividedBy(2) : SHORT_LIFETIME;
        long deadlineNanos = System.nanoTime() + duration.toNanos();
        List<History> histories = new ArrayList<>();
        for (int nameIndex = 0; System.nanoTime() - deadlineNanos < 0; ) {
            CollectionRun run = new CollectionRun(
                    recorder,
                    namePrefix + "-" + nameIndex,
                    SHORT_LIVED_SETTINGS.get(histories.size() % SHORT_LIVED_SETTINGS.size()),
                    random.split(),
                    documentTexts);
            histories.add(run.recordHistory(SHORT_LIVED_LOAD, lifetime));
            if (!run.dropCollection()) {
                nameIndex++;
            }
        }
        return histories;
    }
}
