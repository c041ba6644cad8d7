package io.tidemark.benchmarks;

import io.tidemark.benchmarks.workload.RealText;
import io.tidemark.benchmarks.workload.TextModel;
import io.tidemark.benchmarks.workload.Workload;
import io.tidemark.benchmarks.workload.WorkloadGenerator;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(
        name = "generate",
        description = "Writes a seeded support-desk workload.",
        mixinStandardHelpOptions = true,
        showDefaultValues = true)
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
public final class GenerateCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Option(
            names = "--workload-directory",
            required = true,
            paramLabel = "DIR",
            description = "Where to write the four files.")
    private Path directory;

    @Option(
            names = "--workload",
            paramLabel = "NAME",
            defaultValue = "whole-corpus",
            description = "whole-corpus, tenants or real-text.")
    private String workloadName;

    @Option(
            names = "--data-set",
            paramLabel = "PATH",
            description =
                    "The sources of real-text: NAME.documents.ndjson.gz beside NAME.queries.ndjson.gz, or a directory of them.")
    private List<Path> dataSets = new ArrayList<>();

    @Option(names = "--documents", paramLabel = "N", defaultValue = "1000000", description = "Documents to load.")
    private int documentCount;

    @Option(
            names = "--tenants",
            paramLabel = "N",
            defaultValue = "5000",
            description = "Collections of the tenants workload.")
    private int tenantCount;

    @Option(
            names = "--queries",
            paramLabel = "N",
            defaultValue = "500000",
            description = "Queries; a longer replay repeats them.")
    private int queryCount;

    @Option(
            names = "--writes-per-query",
            paramLabel = "N",
            defaultValue = "2",
            description = "Document changes a query.")
    private double writesPerQuery;

    @Option(names = "--seed", paramLabel = "N", defaultValue = "1", description = "The same seed gives the same files.")
    private long seed;

    @Override
    public Integer call() throws IOException {
        int collectionCount = switch (workloadName) {
            case "whole-corpus", "real-text" -> 1;
            case "tenants" -> tenantCount;
            default ->
                throw new ParameterException(
                        spec.commandLine(),
                        "--workload must be whole-corpus, tenants or real-text, but is " + workloadName);
        };
        if (workloadName.equals("real-text") == dataSets.isEmpty()) {
            throw new ParameterException(spec.commandLine(), "--workload real-text and --data-set require each other");
        }
        TextModel text = dataSets.isEmpty() ? TextModel.createSynthetic(seed) : new RealText(seed, dataSets);
        new WorkloadGenerator(seed, documentCount, collectionCount, queryCount, writesPerQuery)
                .writeWorkload(new Workload(directory), text);
        spec.commandLine()
                .getOut()
                .println("Wrote " + documentCount + " documents and " + queryCount + " queries to " + directory);
        return 0;
    }
}
