package io.tidemark.clustertests;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cli.Main;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A substitute for {@code bin/tidemark} that runs the classes under test and never starts a build. */
final class TestLauncher {
    private TestLauncher() {}

    static Path writeScript(Path directory) throws IOException {
        Path launcher = Files.writeString(
                directory.resolve("tidemark"),
                "#!/bin/sh\nexec '%s' '@%s' -cp '%s' %s \"$@\"\n"
                        .formatted(
                                Path.of(System.getProperty("java.home"), "bin", "java"),
                                Path.of("../bin/server.options").toAbsolutePath(),
                                System.getProperty("java.class.path"),
                                Main.class.getName()));
        assertThat(launcher.toFile().setExecutable(true)).isTrue();
        return launcher;
    }
}
