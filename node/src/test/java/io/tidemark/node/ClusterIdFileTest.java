package io.tidemark.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.cluster.ClusterId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterIdFileTest {
    @TempDir
    Path directory;

    @Test
    void aFullDiskIsReportedWithTheFile() throws IOException {
        Files.createSymbolicLink(directory.resolve("cluster-id.tmp"), Path.of("/dev/full"));

        assertThatThrownBy(() -> ClusterIdFile.writeId(directory, new ClusterId("0123456789abcdef")))
                .hasMessageContaining(directory.resolve("cluster-id").toString());
    }

    @Test
    void damageNeverYieldsAnotherId() throws IOException {
        ClusterId clusterId = new ClusterId("0123456789abcdef");
        Path file = directory.resolve("cluster-id");
        ClusterIdFile.writeId(directory, clusterId);

        for (int offset = 0; offset < Files.size(file); offset++) {
            byte[] content = Files.readAllBytes(file);
            content[offset] ^= 1;
            Files.write(file, content);
            assertThat(ClusterIdFile.readId(directory)).isNull();

            ClusterIdFile.writeId(directory, clusterId);
            assertThat(ClusterIdFile.readId(directory)).isEqualTo(clusterId);
        }
    }
}
