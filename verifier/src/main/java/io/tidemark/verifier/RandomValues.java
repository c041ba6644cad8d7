package io.tidemark.verifier;

import io.tidemark.client.DenseVector;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** One client's source of random values for a collection. */
final class RandomValues {
    private static final int VECTOR_COUNT = 1500;

    private final SplittableRandom random;
    private final List<String> texts;
    private final @Nullable Integer dimensionCount;
    private final List<String> textFieldNames;

    RandomValues(
            SplittableRandom random,
            List<String> texts,
            @Nullable Integer dimensionCount,
            List<String> textFieldNames) {
        this.textFieldNames = textFieldNames;
        this.random = random;
        this.texts = texts;
        this.dimensionCount = dimensionCount;
    }

    boolean drawChance(double probability) {
        return random.nextDouble() < probability;
    }

    /** {@code bound} is exclusive. */
    int drawInteger(int origin, int bound) {
        return random.nextInt(origin, bound);
    }

    /** Returns an index below {@code bound}; low ones are far more likely. */
    int drawSkewedIndex(int bound) {
        return (int) (bound * Math.pow(random.nextDouble(), 3));
    }

    <T> T pickElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    <T> List<T> pickSubset(List<T> elements) {
        return elements.stream().filter(_ -> drawChance(0.4)).toList();
    }

    /** Returns the collection's text fields, each with {@code probability}, in random order; null if it has none. */
    @Nullable
    List<String> pickTextFields(double probability) {
        if (textFieldNames.isEmpty()) {
            return null;
        }
        List<String> names = new ArrayList<>(textFieldNames);
        names.removeIf(_ -> !drawChance(probability));
        Collections.shuffle(names, random);
        return names;
    }

    String pickText() {
        return pickElement(texts);
    }

    /**
     * Returns null for a collection with the built-in embedding. There are fewer vectors than documents, so that scores
     * tie. A few are zero, and a few are so large or small that float32 sums would overflow or underflow.
     */
    @Nullable
    DenseVector pickVector() {
        if (dimensionCount == null) {
            return null;
        }
        int vectorIndex = random.nextInt(VECTOR_COUNT);
        double scale = switch (vectorIndex % 50) {
            case 0 -> 0;
            case 1 -> 1e30;
            case 2 -> 1e-30;
            default -> 1;
        };
        SplittableRandom componentRandom = new SplittableRandom(vectorIndex);
        float[] components = new float[dimensionCount];
        for (int index = 0; index < components.length; index++) {
            components[index] = (float) (componentRandom.nextGaussian() * scale);
        }
        return DenseVector.of(components);
    }
}
