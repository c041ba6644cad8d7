package io.tidemark.index.segment;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.tidemark.api.log.Mutation;
import io.tidemark.api.proto.Operation;
import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.index.spi.Rows;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SegmentIdsTest {
    private static final byte[] ID_BYTES = {0, 1, Byte.MIN_VALUE, -1};

    @Test
    void comparisonsAndLookupsAgreeWithTheSortedIds(@TempDir Path directory) throws IOException {
        Random random = new Random(1);
        List<ByteString> ids = Stream.generate(() -> generateId(random))
                .limit(300)
                .distinct()
                .sorted(ByteString.unsignedLexicographicalComparator())
                .toList();
        List<Mutation> mutations = ids.stream()
                .map(id -> new Mutation(1, 1, Operation.newBuilder().setId(id).build()))
                .toList();
        SegmentInfo info = new SegmentWriter(directory, List.of())
                .flushMutations("s", mutations, 0, 1, Retention.KEEP_ALL)
                .getFirst();
        try (Segment segment = Segment.openSegment(directory, info, List.of())) {
            Rows rows = segment.getRows();
            for (int row = 0; row < ids.size(); row++) {
                assertThat(segment.findVisibleRow(new DocumentKey(1, ids.get(row)), 1))
                        .isEqualTo(row);
                assertThat(rows.getIdPrefix(row))
                        .isEqualTo(
                                Longs.fromByteArray(Arrays.copyOf(ids.get(row).toByteArray(), Long.BYTES)));
                for (int other = 0; other < ids.size(); other++) {
                    assertThat(Integer.signum(rows.compareId(row, ids.get(other))))
                            .isEqualTo(Integer.signum(row - other));
                }
            }
        }
    }

    /** Most ids share long prefixes of zeros. */
    private static ByteString generateId(Random random) {
        byte[] id = new byte[random.nextInt(1, 26)];
        id[random.nextInt(id.length)] = ID_BYTES[random.nextInt(ID_BYTES.length)];
        return ByteString.copyFrom(id);
    }
}
