package io.tidemark.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DirectoryNameTest {
    @ParameterizedTest
    @ValueSource(strings = {"Example, Inc", "${user.name}"})
    void pathIsNotParsedAsAProperty(String name, @TempDir Path root) throws IOException {
        try (RaftGroupFixture group = new RaftGroupFixture(root.resolve(name), 1)) {
            group.appendValue("first");
            group.stopNode(0);
            group.startNode(0);
            group.waitForValues(0, "first");
            assertThat(root.toFile().list()).containsExactly(name);
        }
    }
}
