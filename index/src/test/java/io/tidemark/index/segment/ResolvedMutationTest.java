package io.tidemark.index.segment;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tidemark.api.log.Mutation;
import io.tidemark.api.proto.Attribute;
import io.tidemark.api.proto.Attributes;
import io.tidemark.api.proto.Operation;
import io.tidemark.api.proto.StringList;
import io.tidemark.api.proto.Value;
import io.tidemark.index.attribute.AttributeTerms;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class ResolvedMutationTest {
    private static final int DIMENSION_COUNT = 1536;
    private static final int VECTOR_BYTES = Float.BYTES * DIMENSION_COUNT;
    private static final long MAX_OVERHEAD_BYTES = 32;

    @Test
    void anUpsertCountsOneVectorWhetherOrNotItHasOne() {
        ByteString vector = ByteString.copyFrom(new byte[VECTOR_BYTES]);

        assertThat(estimateWorkBytes(Operation.newBuilder()) - VECTOR_BYTES).isBetween(0L, MAX_OVERHEAD_BYTES);
        assertThat(estimateWorkBytes(Operation.newBuilder().setVector(vector)) - VECTOR_BYTES)
                .isBetween(0L, MAX_OVERHEAD_BYTES);
    }

    @Test
    void aDeleteOrPatchOfAMissingIdCountsNoVector() {
        assertThat(estimateWorkBytes(Operation.newBuilder().setIsDelete(true))).isLessThan(MAX_OVERHEAD_BYTES);
        assertThat(estimateWorkBytes(Operation.newBuilder().setIsPatch(true))).isLessThan(MAX_OVERHEAD_BYTES);
    }

    @Test
    void anArrayCountsTheTermsOfItsElements() {
        for (int nameLength : new int[] {0, 63, 1024}) {
            ByteString attributes = Attributes.newBuilder()
                    .addEntries(Attribute.newBuilder()
                            .setName("n".repeat(nameLength))
                            .setValue(Value.newBuilder()
                                    .setStringList(
                                            StringList.newBuilder().addAllValues(Collections.nCopies(20_000, "")))))
                    .build()
                    .toByteString();
            long termBytes = AttributeTerms.encodeTerms(attributes).length;

            assertThat(estimateWorkBytes(Operation.newBuilder().setAttributes(attributes)))
                    .isBetween(termBytes, 2 * termBytes);
        }
    }

    private static long estimateWorkBytes(Operation.Builder operation) {
        operation.setId(ByteString.copyFromUtf8("d1")).setVectorDimensionCount(DIMENSION_COUNT);
        return ResolvedMutation.estimateWorkBytes(new Mutation(1, 1, operation.build()), 0, List.of());
    }
}
