package io.tidemark.client;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** An immutable float32 vector, for a collection with {@code vector_dimensions}. */
public final class DenseVector {
    private final float[] components;

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    private DenseVector(float[] components) {
        this.components = components;
    }

    public static DenseVector of(float... components) {
        return new DenseVector(components.clone());
    }

    public int getDimensionCount() {
        return components.length;
    }

    @JsonValue
    public float[] toArray() {
        return components.clone();
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof DenseVector vector && Arrays.equals(components, vector.components);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(components);
    }

    @Override
    public String toString() {
        return Arrays.toString(components);
    }
}
