package io.tidemark.reader.proof;

import com.google.protobuf.ByteString;
import io.tidemark.api.log.Mutation;
import io.tidemark.api.proto.Attribute;
import io.tidemark.api.proto.Attributes;
import io.tidemark.api.proto.Operation;
import io.tidemark.api.proto.Value;
import org.jspecify.annotations.Nullable;

/**
 * One operation of a test corpus.
 *
 * @param text lower-case tokens separated by spaces, or null for a delete
 */
record Write(
        long commitTs, int partition, String id, @Nullable String text, int priority) {
    static final long COLLECTION_ID = 7;
    static final String PRIORITY_FIELD = "priority";
    static final int PRIORITY_COUNT = 1_000;

    Mutation toMutation() {
        Operation.Builder operation =
                Operation.newBuilder().setId(ByteString.copyFromUtf8(id)).setIsDelete(text == null);
        if (text != null) {
            Attribute.Builder attribute = Attribute.newBuilder()
                    .setName(PRIORITY_FIELD)
                    .setValue(Value.newBuilder().setIntegerValue(priority));
            operation
                    .setText(ByteString.copyFromUtf8(text))
                    .setAttributes(Attributes.newBuilder()
                            .addEntries(attribute)
                            .build()
                            .toByteString());
        }
        return new Mutation(commitTs, COLLECTION_ID, operation.build());
    }
}
