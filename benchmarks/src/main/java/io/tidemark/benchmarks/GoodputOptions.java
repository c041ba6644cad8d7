package io.tidemark.benchmarks;

import io.tidemark.benchmarks.goodput.ReferenceMirror;
import io.tidemark.benchmarks.replay.TidemarkEngine;
import io.tidemark.benchmarks.workload.Workload;
import io.tidemark.client.Analyzer;
import io.tidemark.client.TidemarkClient;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The workload of a goodput measurement, and how Tidemark holds it and is checked. */
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
public final class GoodputOptions {
    @Spec(Spec.Target.MIXEE)
    private CommandSpec spec;

    @Option(
            names = "--workload-directory",
            required = true,
            paramLabel = "DIR",
            description = "The workload to replay.")
    private Path directory;

    @Option(
            names = "--documents-per-partition",
            paramLabel = "N",
            defaultValue = "" + TidemarkEngine.DEFAULT_DOCUMENTS_PER_PARTITION,
            description = "Tidemark's sizing rule for collections.")
    private int documentsPerPartition;

    @Option(
            names = "--samples-per-class",
            paramLabel = "N",
            defaultValue = "100",
            description = "Tidemark's answers to check in each query class at each rate.")
    private int samplesPerClass;

    @Option(
            names = "--analyzer",
            paramLabel = "NAME",
            converter = AnalyzerConverter.class,
            description = "Tidemark's analyzer, such as standard. Without it, collections get the server's default.")
    private @Nullable Analyzer analyzer;

    static final class AnalyzerConverter implements ITypeConverter<Analyzer> {
        @Override
        public Analyzer convert(String name) {
            return Analyzer.valueOf(name.toUpperCase(Locale.ROOT));
        }
    }

    /** Validates all of these options first. */
    public Workload openWorkload() throws IOException {
        if (documentsPerPartition < 1 || samplesPerClass < 1) {
            throw new ParameterException(
                    spec.commandLine(), "--documents-per-partition and --samples-per-class must be positive");
        }
        return new Workload(directory);
    }

    public TidemarkEngine createEngine(TidemarkClient client) {
        return new TidemarkEngine(client, documentsPerPartition, analyzer);
    }

    public ReferenceMirror createMirror(TidemarkClient client) {
        return new ReferenceMirror(client, analyzer);
    }

    public int getSamplesPerClass() {
        return samplesPerClass;
    }
}
