package io.tidemark.benchmarks.workload;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** Synthetic ticket language: a Zipf vocabulary mixed with the terms of Zipf-popular topics, and identifiers. */
final class TicketText {
    private static final List<String> COMMON_WORDS =
            List.of(("the to i you and a is for my of it in your we this that on not"
                            + " have with please can be but was are hi thanks if me will our an as at from account help so when or has get"
                            + " order no do been email issue there still any how would know again now need new after let what time try"
                            + " error support team see us up just could work payment")
                    .split(" "));
    private static final String ONSETS = "bcdfghjklmnprstvwxyz";
    private static final List<String> RHYMES =
            List.of("a", "e", "i", "o", "u", "an", "er", "in", "ol", "ust", "ay", "ent");
    private static final int COMMON_VOCABULARY_SIZE = 40_000;
    private static final int FULL_VOCABULARY_SIZE = 2_000_000;
    private static final int TOPIC_COUNT = 10_000;
    private static final int TERMS_PER_TOPIC = 150;

    private final long seed;

    TicketText(long seed) {
        this.seed = seed;
    }

    /** Returns a generator that depends only on the seed and {@code keys}, so that a text can be produced again. */
    SplittableRandom deriveRandom(long... keys) {
        long state = seed;
        for (long key : keys) {
            state = new SplittableRandom(state).nextLong() + key;
        }
        return new SplittableRandom(new SplittableRandom(state).nextLong());
    }

    /** Returns a rank in [0, size) with probability proportional to 1 / (rank + offset). */
    static int sampleZipf(SplittableRandom random, int size, double offset) {
        return Math.min(size - 1, (int) (offset * StrictMath.pow(1 + size / offset, random.nextDouble()) - offset));
    }

    /** Each tenant has its own popular topics. */
    static int sampleTopic(SplittableRandom random, int tenantIndex) {
        return (sampleZipf(random, TOPIC_COUNT, 15) + tenantIndex * 37) % TOPIC_COUNT;
    }

    /** Returns a log-normal token count with a mean near 50. */
    static int sampleLength(SplittableRandom random) {
        return Math.clamp(Math.round(StrictMath.exp(3.5 + 0.9 * random.nextGaussian())), 3, 2000);
    }

    static String formatIdentifier(int ticketNumber) {
        return "INV-" + (10_000_000 + ticketNumber * 7L);
    }

    String generateProse(SplittableRandom random, int topic, int tokenCount) {
        StringBuilder text = new StringBuilder();
        boolean startsSentence = true;
        for (int index = 0; index < tokenCount; index++) {
            String word = random.nextInt(100) < 35 ? sampleTopicWord(random, topic) : sampleGeneralWord(random);
            text.append(startsSentence ? Character.toUpperCase(word.charAt(0)) : word.charAt(0))
                    .append(word, 1, word.length());
            startsSentence = random.nextInt(12) == 0;
            text.append(index == tokenCount - 1 ? "." : startsSentence ? ". " : " ");
        }
        return text.toString();
    }

    /** Returns words as a person types them in a search box: mostly topic terms. */
    String generateKeywords(SplittableRandom random, int topic, int wordCount) {
        List<String> words = new ArrayList<>(List.of(sampleTopicWord(random, topic)));
        while (words.size() < wordCount) {
            words.add(random.nextInt(100) < 70 ? sampleTopicWord(random, topic) : sampleGeneralWord(random));
        }
        return String.join(" ", words);
    }

    private String sampleTopicWord(SplittableRandom random, int topic) {
        int slot = sampleZipf(random, TERMS_PER_TOPIC, 2);
        return formatWord(100 + sampleZipf(deriveRandom(topic, slot), 200_000, 250));
    }

    private static String sampleGeneralWord(SplittableRandom random) {
        return formatWord(
                random.nextInt(100) < 97
                        ? sampleZipf(random, COMMON_VOCABULARY_SIZE, 1.7)
                        : sampleZipf(random, FULL_VOCABULARY_SIZE, 20_000));
    }

    /** Spells {@code rank} in syllables, so that rare words are longer. */
    private static String formatWord(int rank) {
        if (rank < COMMON_WORDS.size()) {
            return COMMON_WORDS.get(rank);
        }
        int syllableCount = ONSETS.length() * RHYMES.size();
        StringBuilder word = new StringBuilder();
        for (int value = rank; value > 0; value /= syllableCount) {
            int syllable = value % syllableCount;
            word.append(ONSETS.charAt(syllable / RHYMES.size())).append(RHYMES.get(syllable % RHYMES.size()));
        }
        return word.toString();
    }
}
