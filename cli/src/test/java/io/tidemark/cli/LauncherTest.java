package io.tidemark.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.Map;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code bin/tidemark}, in a release directory whose jar refers to the classes under test. */
class LauncherTest {
    @TempDir
    Path directory;

    private record Output(String standardOutput, String standardError) {}

    @BeforeEach
    void createRelease() throws IOException {
        Path scripts = Files.createDirectory(directory.resolve("bin"));
        for (String name : new String[] {"tidemark", "toolchain.sh"}) {
            Files.copy(Path.of("../bin", name), scripts.resolve(name), StandardCopyOption.COPY_ATTRIBUTES);
        }
        Manifest manifest = new Manifest();
        manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
        manifest.getMainAttributes()
                .put(
                        Attributes.Name.CLASS_PATH,
                        Arrays.stream(System.getProperty("java.class.path").split(File.pathSeparator))
                                .map(entry -> Path.of(entry).toUri().toString())
                                .collect(Collectors.joining(" ")));
        Path jar = Files.createDirectory(directory.resolve("lib")).resolve("tidemark-cli.jar");
        new JarOutputStream(Files.newOutputStream(jar), manifest).close();
    }

    private Output runLauncher(String shellArguments, Map<String, String> environment)
            throws IOException, InterruptedException {
        Path errorFile = directory.resolve("errors");
        ProcessBuilder builder = new ProcessBuilder("bash", "-c", "bin/tidemark " + shellArguments)
                .directory(directory.toFile())
                .redirectError(errorFile.toFile());
        builder.environment().keySet().removeIf(name -> name.startsWith("LC_"));
        builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
        builder.environment().putAll(environment);
        Process process = builder.start();
        String standardOutput = new String(process.getInputStream().readAllBytes(), UTF_8);
        process.waitFor();
        return new Output(standardOutput, Files.readString(errorFile));
    }

    @Test
    void argumentArrivesUnchangedIfOneLocaleIsMissing() throws Exception {
        Output output = runLauncher("usage $'M\\xc3\\xbcller'", Map.of("LANG", "C.UTF-8", "LC_TIME", "zz_ZZ.UTF-8"));

        assertThat(output.standardError()).contains("'M\u00fcller'");
    }

    @Test
    void jvmWarningGoesToStandardError() throws Exception {
        // No tag set consists of these tags, which the JVM reports as a warning.
        Output output = runLauncher("export --version", Map.of("TIDEMARK_JAVA_OPTS", "-Xlog:gc+jni+cds+safepoint"));

        assertThat(output.standardOutput()).startsWith("Tidemark").hasLineCount(1);
        assertThat(output.standardError()).contains("[warning]");
    }
}
