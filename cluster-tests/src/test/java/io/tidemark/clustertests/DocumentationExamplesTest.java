package io.tidemark.clustertests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import io.tidemark.benchmarks.launcher.ToolsMain;
import io.tidemark.cli.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs the blocks of README.md and docs/ that open with {@code ```sh test}, {@code ```java test} or {@code ```python test}.
 * A page's blocks run in order in one shell, in an empty directory, against a cluster without collections. A comment
 * {@code prints: TEXT} requires TEXT in its block's output.
 */
class DocumentationExamplesTest {
    private static final Path ROOT = Path.of("..").toAbsolutePath().normalize();
    private static final Pattern BLOCK = Pattern.compile("(?ms)^```(sh|java|python) test\n(.*?)^```$");
    private static final Pattern EXPECTED_OUTPUT = Pattern.compile("(?m)(?:#|//) prints: (.*)$");
    private static final Pattern DOCUMENTED_ADDRESS = Pattern.compile("(127\\.0\\.0\\.1|localhost):770[01]");
    private static final String PRELUDE = """
            set -euo pipefail
            curl() { command curl --silent --show-error --fail-with-body --max-time 120 "$@"; }
            """;
    private static final String DROP_COLLECTIONS = """
            for name in $(curl "$TIDEMARK_URL/v1/collections?limit=1000" | grep -o '"name":"[^"]*' | cut -d '"' -f 4); do
              curl -X DELETE "$TIDEMARK_URL/v1/collections/$name" >/dev/null
            done
            """;

    @TempDir
    static Path clusterDirectory;

    private static LocalCluster cluster;

    @TempDir
    Path directory;

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = LocalCluster.start(new LocalCluster.Options(clusterDirectory, 0, 8, 1, 3, Map.of()));
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    static List<String> listPagesWithExamples() throws IOException {
        List<String> pages = new ArrayList<>();
        try (Stream<Path> files = Files.list(ROOT.resolve("docs"))) {
            for (Path file : Stream.concat(Stream.of(ROOT.resolve("README.md")), files.sorted())
                    .toList()) {
                if (file.toString().endsWith(".md")
                        && BLOCK.matcher(Files.readString(file)).find()) {
                    pages.add(ROOT.relativize(file).toString());
                }
            }
        }
        return pages;
    }

    @ParameterizedTest
    @MethodSource("listPagesWithExamples")
    void runsTheExamplesOf(String page) throws Exception {
        String text = Files.readString(ROOT.resolve(page));
        if (page.equals("README.md")) {
            // A new user continues with the tutorial on the same cluster.
            text += Files.readString(ROOT.resolve("docs/tutorial.md"));
        }
        if (System.getenv("CI") == null) {
            assumeThat(runScript("command -v curl && python3 -c 'import sys; sys.exit(sys.version_info < (3, 11))'"))
                    .as("the examples need curl and Python 3.11")
                    .isZero();
        }
        assertThat(findFailure(text)).as(page).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "```sh test\ncurl localhost:7700/v1/collections/missing\ntrue\n```",
                "```sh test\necho a # prints: b\n```"
            })
    void detectsABrokenExample(String text) throws Exception {
        assertThat(findFailure(text)).isPresent();
    }

    private Optional<String> findFailure(String text) throws Exception {
        String address = cluster.getBrokers().getFirst().getAuthority();
        List<MatchResult> blocks = BLOCK.matcher(
                        DOCUMENTED_ADDRESS.matcher(text).replaceAll(address))
                .results()
                .toList();
        StringBuilder script = new StringBuilder(DROP_COLLECTIONS);
        for (int index = 0; index < blocks.size(); index++) {
            script.append("{\n%s\n} >%d.output\n".formatted(createCommand(blocks.get(index)), index));
        }
        int exitStatus = runScript(script.toString());
        for (int index = 0; index < blocks.size(); index++) {
            Path outputFile = directory.resolve(index + ".output");
            String output = Files.exists(outputFile) ? Files.readString(outputFile) : "";
            String source = blocks.get(index).group(2);
            boolean hasStopped = exitStatus != 0 && !Files.exists(directory.resolve((index + 1) + ".output"));
            if (hasStopped
                    || !EXPECTED_OUTPUT
                            .matcher(source)
                            .results()
                            .allMatch(expected -> output.contains(expected.group(1)))) {
                return Optional.of("%s\nprinted:\n%s\n%s"
                        .formatted(source, output, Files.readString(directory.resolve("script.log"))));
            }
        }
        return Optional.empty();
    }

    private String createCommand(MatchResult block) throws IOException {
        if (block.group(1).equals("sh")) {
            return block.group(2);
        }
        boolean isJava = block.group(1).equals("java");
        Path source = Files.writeString(
                directory.resolve("Example" + block.start() + (isJava ? ".java" : ".py")), block.group(2));
        return (isJava ? "\"$JAVA_HOME/bin/java\" " : "python3 ") + source.getFileName();
    }

    private int runScript(String script) throws Exception {
        // The real launcher would start a build of its own.
        Path launcher = Files.createDirectories(directory.resolve("bin")).resolve("tidemark");
        Files.writeString(
                launcher,
                "#!/bin/sh\nexec \"$JAVA_HOME/bin/java\" --add-modules=jdk.incubator.vector "
                        + ToolsMain.class.getName() + " \"$@\"\n");
        assertThat(launcher.toFile().setExecutable(true)).isTrue();
        ProcessBuilder builder = new ProcessBuilder("bash", "-c", PRELUDE + script)
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve("script.log").toFile());
        builder.environment()
                .putAll(Map.of(
                        "TIDEMARK_URL", cluster.getBrokers().getFirst().toString(),
                        "JAVA_HOME", System.getProperty("java.home"),
                        "CLASSPATH", System.getProperty("java.class.path"),
                        "PYTHONPATH", ROOT.resolve("clients/python/src").toString(),
                        "LC_ALL", "C.UTF-8"));
        Process process = builder.start();
        try {
            process.getOutputStream().close();
            assertThat(process.waitFor(Duration.ofMinutes(10)))
                    .as("the examples end")
                    .isTrue();
            return process.exitValue();
        } finally {
            process.descendants().forEach(ProcessHandle::destroy);
            process.destroy();
        }
    }
}
