package io.tidemark.verifier;

import io.tidemark.client.BrokerOptions;
import io.tidemark.client.ClientOptions;
import io.tidemark.client.Json;
import java.io.IOException;
import java.io.InputStream;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.zip.GZIPInputStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** {@code tidemark verify}. */
@Command(
        name = "verify",
        description = {
            "Sends writes and searches to temporary collections, and checks every response against the promises.",
            "Prints a JSON report as its last line, and exits with 1 after a violation or if too few requests succeed."
        })
public final class VerifyCommand implements Callable<Integer> {
    private static final int MAX_PRINTED_VIOLATION_COUNT = 20;

    @Mixin
    private BrokerOptions brokers = new BrokerOptions();

    @Option(names = "--seconds", description = "The duration of the traffic. Default: ${DEFAULT-VALUE}.")
    private int durationSeconds = 30;

    @Option(names = "--writers", description = "Concurrent writers. Default: ${DEFAULT-VALUE}.")
    private int writerCount = 8;

    @Option(names = "--searchers", description = "Concurrent searchers. Default: ${DEFAULT-VALUE}.")
    private int searcherCount = 4;

    @Option(
            names = "--min-success-percent",
            description = "Of the writes, of the reads and of the searches. Default: ${DEFAULT-VALUE}.")
    private int minSuccessPercent = VerificationReport.DEFAULT_MIN_SUCCESS_PERCENT;

    @Option(names = "--seed", description = "Default: ${DEFAULT-VALUE}.")
    private long seed = 1;

    @Option(
            names = "--text-file",
            paramLabel = "FILE",
            description = "NDJSON, or .gz of it, whose `text` fields replace the generated texts.")
    private @Nullable Path textFile;

    @Option(
            names = "--history-file",
            paramLabel = "FILE",
            description = "Receives every request and response as NDJSON.")
    private @Nullable Path historyFile;

    @Override
    public Integer call() throws Exception {
        if (durationSeconds < 1 || writerCount < 1 || searcherCount < 1) {
            throw new IllegalArgumentException("--seconds, --writers and --searchers must be at least 1");
        }
        if (minSuccessPercent < 1 || minSuccessPercent > 100) {
            throw new IllegalArgumentException(
                    "--min-success-percent must be from 1 to 100, but is " + minSuccessPercent);
        }
        List<String> texts = textFile == null ? List.of() : readTexts(textFile);
        Verification verification = new Verification(
                brokers.getBrokers(), Duration.ofSeconds(durationSeconds), writerCount, searcherCount, seed, texts);
        VerificationReport report;
        try (Writer output = historyFile == null ? Writer.nullWriter() : Files.newBufferedWriter(historyFile)) {
            report = verification.verifyCluster(brokers.addCredentials(ClientOptions.NO_RETRIES), output);
        }
        report.violations().stream().limit(MAX_PRINTED_VIOLATION_COUNT).forEach(System.err::println);
        List<String> availabilityFailures = VerificationReport.checkAvailability(List.of(report), minSuccessPercent);
        availabilityFailures.forEach(System.err::println);
        System.out.println(Json.MAPPER
                .valueToTree(report)
                .asObject()
                .without("violations")
                .asObject()
                .put("violation_count", report.violations().size()));
        return report.violations().isEmpty() && availabilityFailures.isEmpty() ? 0 : 1;
    }

    private static List<String> readTexts(Path file) throws IOException {
        try (InputStream stored = Files.newInputStream(file);
                InputStream input = file.toString().endsWith(".gz") ? new GZIPInputStream(stored) : stored) {
            return Json.MAPPER.readerFor(JsonNode.class).<JsonNode>readValues(input).readAll().stream()
                    .map(document -> document.required("text").stringValue())
                    .toList();
        }
    }
}
