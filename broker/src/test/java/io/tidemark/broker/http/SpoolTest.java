package io.tidemark.broker.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tidemark.broker.http.Spool.SpoolFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SpoolTest {
    private static final Path DESCRIPTORS = Path.of("/proc/self/fd");

    private final Random random = new Random(1);
    private final byte[] content = new byte[10 * Spool.BUFFER_BYTES + 13];

    @TempDir
    Path directory;

    @Test
    void anyRangeIsReadAsItWasWritten() throws IOException {
        try (SpoolFile file = writeFile()) {
            assertThat(file.readBytes(0, content.length)).isEqualTo(content);
            for (int count = 0; count < 200; count++) {
                int start = random.nextInt(content.length);
                int end = random.nextInt(start, content.length + 1);
                assertThat(file.readBytes(start, end - start)).isEqualTo(Arrays.copyOfRange(content, start, end));
            }
        }
    }

    @Test
    void changedByteFailsTheRead() throws IOException {
        assumeTrue(Files.isDirectory(DESCRIPTORS), "Only Linux can open a file that has no name");
        try (SpoolFile file = writeFile()) {
            byte firstByte = Files.readAllBytes(findDescriptor())[0];
            Files.write(findDescriptor(), new byte[] {(byte) ~firstByte}, StandardOpenOption.WRITE);

            assertThatThrownBy(() -> file.readBytes(0, 1)).hasRootCauseMessage("The block at offset 0 has changed");
        }
    }

    @Test
    void diskHasNoPartOfTheContent() throws IOException {
        assumeTrue(Files.isDirectory(DESCRIPTORS), "Only Linux can open a file that has no name");
        try (SpoolFile _ = writeFile()) {
            byte[] stored = Files.readAllBytes(findDescriptor());

            assertThat(stored).hasSameSizeAs(content);
            assertThat(IntStream.range(0, content.length - 16)
                            .filter(offset -> Arrays.equals(stored, offset, offset + 16, content, offset, offset + 16))
                            .count())
                    .isZero();
        }
    }

    private SpoolFile writeFile() throws IOException {
        random.nextBytes(content);
        SpoolFile file = new Spool(directory, 100).tryCreateFile("tickets", 0);
        for (int offset = 0, length; offset < content.length; offset += length) {
            length = Math.min(content.length - offset, random.nextInt(2 * Spool.BUFFER_BYTES));
            file.write(content, offset, length);
        }
        return file;
    }

    private Path findDescriptor() throws IOException {
        try (Stream<Path> descriptors = Files.list(DESCRIPTORS)) {
            for (Path descriptor : descriptors.toList()) {
                try {
                    if (Files.readSymbolicLink(descriptor).startsWith(directory.toRealPath())) {
                        return descriptor;
                    }
                } catch (NoSuchFileException _) {
                    // Another thread has closed it.
                }
            }
        }
        throw new AssertionError("No open file is in " + directory);
    }
}
