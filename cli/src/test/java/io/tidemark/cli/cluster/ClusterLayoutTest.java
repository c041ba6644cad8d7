package io.tidemark.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterLayoutTest {
    @Test
    void clustersThatHaveNotBoundTheirPortsGetDistinctOnes(@TempDir Path directory) throws IOException {
        List<Integer> ports = new ArrayList<>();
        // Without reservations, 400 random choices among 6,384 ports have about 12 collisions.
        for (int i = 0; i < 400; i++) {
            ports.add(new ClusterLayout(directory, 1, false).allocatePort());
        }
        assertThat(ports).doesNotHaveDuplicates();
    }
}
