package io.tidemark.platform;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HugePageOutputStreamTest {
    @Test
    void replacesTheFileWithContentOfAnySize(@TempDir Path directory) throws IOException {
        Random random = new Random(1);
        Path file = directory.resolve("file");
        for (int size : new int[] {5_000_000, (2 << 20) + 1, 2 << 20, 1 << 15, 1, 0}) {
            byte[] content = new byte[size];
            random.nextBytes(content);
            try (OutputStream output = new HugePageOutputStream(file)) {
                for (int offset = 0; offset < size; ) {
                    output.write(content[offset++]);
                    int length = Math.min(size - offset, random.nextInt(1 << random.nextInt(23)));
                    output.write(content, offset, length);
                    offset += length;
                }
            }
            assertThat(Arrays.mismatch(Files.readAllBytes(file), content)).isEqualTo(-1);
        }
    }
}
