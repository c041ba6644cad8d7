package io.tidemark.index.segment;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tidemark.api.AttributePatches;
import io.tidemark.api.log.Mutation;
import io.tidemark.api.proto.Attribute;
import io.tidemark.api.proto.Attributes;
import io.tidemark.api.proto.Operation;
import io.tidemark.api.proto.StringList;
import io.tidemark.api.proto.Value;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class PatchLimitTest {
    private final HeadSource head = new HeadSource("head", 0, List.of());

    @Test
    void patchBeyondTheSizeLimitDoesNotApply() {
        checkThirdValueIsRefused(Value.newBuilder()
                .setStringValue("x".repeat(AttributePatches.MAX_PATCHED_ATTRIBUTE_BYTES / 3 + 1))
                .build());
    }

    @Test
    void patchBeyondTheValueLimitDoesNotApply() {
        checkThirdValueIsRefused(Value.newBuilder()
                .setStringList(StringList.newBuilder()
                        .addAllValues(Collections.nCopies(AttributePatches.MAX_PATCHED_VALUE_COUNT / 2, "")))
                .build());
    }

    private void checkThirdValueIsRefused(Value value) {
        assertThat(applyOperation(false, "a", value)).isTrue();
        assertThat(applyOperation(true, "b", value)).isTrue();
        assertThat(applyOperation(true, "c", value)).isFalse();

        assertThat(applyOperation(true, "b", value)).as("a replacement").isTrue();
        assertThat(applyOperation(true, "a", Value.getDefaultInstance()))
                .as("a removal")
                .isTrue();
        assertThat(applyOperation(true, "c", value)).isTrue();
    }

    /** Returns whether the operation took effect. */
    private boolean applyOperation(boolean isPatch, String name, Value value) {
        Operation operation = Operation.newBuilder()
                .setId(ByteString.copyFromUtf8("id"))
                .setIsPatch(isPatch)
                .setAttributes(Attributes.newBuilder()
                        .addEntries(Attribute.newBuilder().setName(name).setValue(value))
                        .build()
                        .toByteString())
                .build();
        ResolvedMutation resolved =
                ResolvedMutation.resolveMutation(new Mutation(head.getThroughTs() + 1, 1, operation), List.of(head));
        if (resolved != null) {
            head.appendMutation(resolved);
        }
        return resolved != null;
    }
}
