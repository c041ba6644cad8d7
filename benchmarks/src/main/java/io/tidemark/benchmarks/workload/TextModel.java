package io.tidemark.benchmarks.workload;

import java.util.SplittableRandom;

/** The source of a workload's texts. A text depends only on the seed and the arguments. Thread-safe. */
public abstract sealed class TextModel permits TicketText, RealText {
    private final long seed;

    TextModel(long seed) {
        this.seed = seed;
    }

    public static TextModel createSynthetic(long seed) {
        return new TicketText(seed);
    }

    /** Returns a generator that depends only on the seed and {@code keys}, so that a text can be produced again. */
    final SplittableRandom deriveRandom(long... keys) {
        long state = seed;
        for (long key : keys) {
            state = new SplittableRandom(state).nextLong() + key;
        }
        return new SplittableRandom(new SplittableRandom(state).nextLong());
    }

    abstract int sampleTopic(SplittableRandom random, int tenantIndex);

    abstract String generateDescription(SplittableRandom random, int topic);

    /** Adds the tokens of the text that {@link #generateDescription} would return, without building that text. */
    abstract void embedDescription(SplittableRandom random, int topic, EmbeddingAccumulator embedding);

    abstract String generateComment(SplittableRandom random, int topic);

    abstract String generateCannedReply(SplittableRandom random, int topic);

    abstract String generatePastedQuery(SplittableRandom random, int topic);

    /** @param lengthPercentile uniform in [9, 100); a higher one gives a longer query */
    abstract String generateTypedQuery(SplittableRandom random, int topic, int lengthPercentile);
}
