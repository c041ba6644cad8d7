package io.tidemark.broker.catalog;

import com.google.protobuf.ByteString;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.proto.Collection;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** The internal form of a client's vector: little-endian float32 components. */
public final class ClientVectors {
    private ClientVectors() {}

    public static ByteString encodeVector(float[] components, int componentCount) {
        ByteBuffer buffer = ByteBuffer.allocate(componentCount * Float.BYTES).order(ByteOrder.LITTLE_ENDIAN);
        buffer.asFloatBuffer().put(components, 0, componentCount);
        return ByteString.copyFrom(buffer);
    }

    public static float[] decodeVector(ByteString vector) {
        float[] components = new float[vector.size() / Float.BYTES];
        vector.asReadOnlyByteBuffer()
                .order(ByteOrder.LITTLE_ENDIAN)
                .asFloatBuffer()
                .get(components);
        return components;
    }

    public static boolean isZero(ByteString vector) {
        for (float component : decodeVector(vector)) {
            if (component != 0) {
                return false;
            }
        }
        return true;
    }

    /** Throws {@code invalid_request}, naming {@code path}, unless {@code collection} takes vectors of this length. */
    public static void checkLength(String path, ByteString vector, Collection collection) {
        int dimensionCount = collection.getVectorDimensionCount();
        if (vector.size() == dimensionCount * Float.BYTES) {
            return;
        }
        String problem = dimensionCount == 0
                ? "is not allowed, because collection '" + collection.getName()
                        + "' uses the built-in embedding; omit it, or create a collection with 'vector_dimensions'"
                : "has " + vector.size() / Float.BYTES + " components, but collection '" + collection.getName()
                        + "' has vector_dimensions " + dimensionCount;
        throw new TidemarkException(ErrorCode.INVALID_REQUEST, "'" + path + "' " + problem);
    }
}
