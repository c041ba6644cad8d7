package io.tidemark.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;

/** Checks that apply to every kind of store. */
final class ObjectStoreAssertions {
    private ObjectStoreAssertions() {}

    static void assertOneCreationWins(ObjectStore emptyStore) throws Exception {
        assertThatThrownBy(() -> emptyStore.readObject("marker")).isInstanceOf(NoSuchFileException.class);
        List<Callable<byte[]>> creations = IntStream.range(0, 8)
                .<Callable<byte[]>>mapToObj(
                        index -> () -> emptyStore.putObjectIfAbsent("marker", new byte[] {(byte) index}))
                .toList();
        try (ExecutorService executor = Executors.newCachedThreadPool()) {
            for (Future<byte[]> result : executor.invokeAll(creations)) {
                assertThat(result.get()).hasSize(1).isEqualTo(emptyStore.readObject("marker"));
            }
        }
        assertThat(emptyStore.putObjectIfAbsent("marker", new byte[2])).hasSize(1);
        assertThat(emptyStore.listKeys("")).containsExactly("marker");
    }
}
