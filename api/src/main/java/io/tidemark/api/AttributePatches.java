package io.tidemark.api;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.tidemark.api.proto.Attribute;
import io.tidemark.api.proto.Attributes;
import io.tidemark.api.proto.Value;
import java.util.LinkedHashMap;
import java.util.Map;

/** The effect of a patch on a document's attributes. Both are serialized {@link Attributes} messages. */
public final class AttributePatches {
    // Without them, patches could grow a document until no node can replay the log. One upsert never reaches them. They
    // decide what a logged patch does, so a change needs a new log format.
    public static final int MAX_PATCHED_ATTRIBUTE_BYTES = 20 << 20;
    public static final int MAX_PATCHED_VALUE_COUNT = 200_000;

    private AttributePatches() {}

    public static boolean exceedsLimits(ByteString attributes, ByteString patch) {
        // A value takes at least one byte.
        if (attributes.size() + patch.size() <= MAX_PATCHED_VALUE_COUNT) {
            return false;
        }
        return measureSize(applyPatch(attributes, patch)) > MAX_PATCHED_VALUE_COUNT;
    }

    /**
     * Returns the number of values or, if it is higher, the number of bytes scaled so that the two limits coincide. The
     * size of a union of attributes is at most the sum of their sizes.
     */
    public static int measureSize(Attributes attributes) {
        long valueCount = attributes.getEntriesList().stream()
                .mapToLong(attribute -> Math.max(
                        1,
                        attribute.getValue().getStringList().getValuesCount()
                                + attribute.getValue().getIntegerList().getValuesCount()))
                .sum();
        long scaledBytes = Math.ceilDiv(
                (long) attributes.getSerializedSize() * MAX_PATCHED_VALUE_COUNT, MAX_PATCHED_ATTRIBUTE_BYTES);
        return Math.toIntExact(Math.max(valueCount, scaledBytes));
    }

    public static Attributes applyPatch(ByteString attributes, ByteString patch) {
        Map<String, Attribute> entries = new LinkedHashMap<>();
        try {
            for (Attribute attribute :
                    Attributes.parseFrom(attributes.concat(patch)).getEntriesList()) {
                if (attribute.getValue().getKindCase() == Value.KindCase.KIND_NOT_SET) {
                    entries.remove(attribute.getName());
                } else {
                    entries.put(attribute.getName(), attribute);
                }
            }
        } catch (InvalidProtocolBufferException exception) {
            throw new IllegalArgumentException(
                    "The attributes of a patch or its document are not an Attributes message", exception);
        }
        return Attributes.newBuilder().addAllEntries(entries.values()).build();
    }
}
