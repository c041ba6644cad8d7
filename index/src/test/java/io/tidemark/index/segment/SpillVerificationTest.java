package io.tidemark.index.segment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tidemark.api.log.Mutation;
import io.tidemark.api.proto.Operation;
import io.tidemark.index.stored.StoredTextComponent;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SpillVerificationTest {
    @Test
    void failsAFlushWhoseSpilledRunChangesAfterItWasOpened(@TempDir Path directory) {
        ByteString text = ByteString.copyFromUtf8("a".repeat(1 << 20));
        List<Mutation> mutations = IntStream.rangeClosed(1, 8)
                .mapToObj(ts -> new Mutation(
                        ts,
                        1,
                        Operation.newBuilder()
                                .setId(ByteString.copyFromUtf8("d" + ts))
                                .setText(text)
                                .build()))
                .toList();
        Retention corruptingRetention = new Retention(0, _ -> {
            if (Files.exists(directory.resolve("output.rows"))) {
                try (RandomAccessFile file = new RandomAccessFile(
                        directory.resolve("output-spill-0.text").toFile(), "rw")) {
                    // The first block is resident since the file's header was read.
                    file.seek(100_000);
                    file.write('b');
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            }
            return false;
        });
        SegmentWriter writer =
                new SegmentWriter(directory, List.of(StoredTextComponent.INSTANCE), Integer.MAX_VALUE, 1);

        assertThatThrownBy(() -> writer.flushMutations("output", mutations, 0, 8, corruptingRetention))
                .isInstanceOf(CorruptSegmentException.class);
        assertThat(directory).isEmptyDirectory();
    }
}
