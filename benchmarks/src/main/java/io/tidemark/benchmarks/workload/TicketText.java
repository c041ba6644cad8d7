package io.tidemark.benchmarks.workload;

import com.google.common.base.Suppliers;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Synthetic ticket language: a Zipf vocabulary mixed with the terms of Zipf-popular topics, and identifiers. */
final class TicketText extends TextModel {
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

    private static final ZipfSampler TOPICS = new ZipfSampler(TOPIC_COUNT, 15);
    private static final ZipfSampler TOPIC_SLOTS = new ZipfSampler(TERMS_PER_TOPIC, 2);
    private static final ZipfSampler TOPIC_RANKS = new ZipfSampler(200_000, 250);
    private static final ZipfSampler COMMON_RANKS = new ZipfSampler(COMMON_VOCABULARY_SIZE, 1.7);
    private static final ZipfSampler RARE_RANKS = new ZipfSampler(FULL_VOCABULARY_SIZE, 20_000);
    private static final int TOPIC_WORD_PERCENT = 35;
    /** Of the words that are not a topic's. */
    private static final int COMMON_WORD_PERCENT = 97;

    private static final int MEAN_SENTENCE_LENGTH = 12;
    private static final Supplier<long[]> HASHES_BY_RANK =
            Suppliers.memoize(() -> IntStream.range(0, FULL_VOCABULARY_SIZE)
                    .mapToLong(rank -> EmbeddingAccumulator.hashToken(formatWord(rank)))
                    .toArray());

    /** The rank of each topic's terms, or 0 before its first use. Threads that race write the same value. */
    private final int[] topicRanks = new int[TOPIC_COUNT * TERMS_PER_TOPIC];

    TicketText(long seed) {
        super(seed);
    }

    /** Each tenant has its own popular topics. */
    @Override
    int sampleTopic(SplittableRandom random, int tenantIndex) {
        return (TOPICS.sampleRank(random) + tenantIndex * 37) % TOPIC_COUNT;
    }

    @Override
    String generateDescription(SplittableRandom random, int topic) {
        return generateProse(random, topic, sampleLength(random));
    }

    /** Consumes {@code random} as {@link #generateProse} does, but looks the words up in later loops, whose cache misses overlap. */
    @Override
    void embedDescription(SplittableRandom random, int topic, EmbeddingAccumulator embedding) {
        int[] ranks = new int[sampleLength(random)];
        double[] quantiles = new double[ranks.length];
        int topicEnd = 0;
        int commonStart = ranks.length;
        long[] hashes = HASHES_BY_RANK.get();
        for (int i = 0; i < ranks.length; i++) {
            if (random.nextInt(100) < TOPIC_WORD_PERCENT) {
                quantiles[topicEnd++] = random.nextDouble();
            } else if (random.nextInt(100) < COMMON_WORD_PERCENT) {
                quantiles[--commonStart] = random.nextDouble();
            } else {
                embedding.addToken(hashes[RARE_RANKS.sampleRank(random)]);
            }
            var _ = random.nextInt(MEAN_SENTENCE_LENGTH);
        }
        for (int i = 0; i < topicEnd; i++) {
            ranks[i] = getTopicRank(topic, TOPIC_SLOTS.computeRank(quantiles[i]));
        }
        int rankCount = topicEnd;
        for (int i = commonStart; i < ranks.length; i++) {
            ranks[rankCount++] = COMMON_RANKS.computeRank(quantiles[i]);
        }
        for (int i = 0; i < rankCount; i++) {
            embedding.addToken(hashes[ranks[i]]);
        }
    }

    @Override
    String generateComment(SplittableRandom random, int topic) {
        return generateProse(random, topic, random.nextInt(3, 25));
    }

    @Override
    String generateCannedReply(SplittableRandom random, int topic) {
        return generateProse(random, topic, random.nextInt(15, 70));
    }

    @Override
    String generatePastedQuery(SplittableRandom random, int topic) {
        return generateProse(random, topic, random.nextInt(20, 100));
    }

    @Override
    String generateTypedQuery(SplittableRandom random, int topic, int lengthPercentile) {
        int wordCount = lengthPercentile < 27 ? 1 : lengthPercentile < 80 ? random.nextInt(2, 4) : random.nextInt(4, 9);
        return generateKeywords(random, topic, wordCount);
    }

    /** Returns a log-normal token count with a mean near 50. */
    private static int sampleLength(SplittableRandom random) {
        return Math.clamp(Math.round(StrictMath.exp(3.5 + 0.9 * random.nextGaussian())), 3, 2000);
    }

    private String generateProse(SplittableRandom random, int topic, int tokenCount) {
        StringBuilder text = new StringBuilder();
        boolean startsSentence = true;
        for (int index = 0; index < tokenCount; index++) {
            String word = formatWord(sampleProseRank(random, topic));
            text.append(startsSentence ? Character.toUpperCase(word.charAt(0)) : word.charAt(0))
                    .append(word, 1, word.length());
            startsSentence = random.nextInt(MEAN_SENTENCE_LENGTH) == 0;
            text.append(index == tokenCount - 1 ? "." : startsSentence ? ". " : " ");
        }
        return text.toString();
    }

    /** Returns words as a person types them in a search box: mostly topic terms. */
    String generateKeywords(SplittableRandom random, int topic, int wordCount) {
        List<String> words = new ArrayList<>(List.of(formatWord(sampleTopicRank(random, topic))));
        while (words.size() < wordCount) {
            words.add(
                    formatWord(random.nextInt(100) < 70 ? sampleTopicRank(random, topic) : sampleGeneralRank(random)));
        }
        return String.join(" ", words);
    }

    private int sampleProseRank(SplittableRandom random, int topic) {
        return random.nextInt(100) < TOPIC_WORD_PERCENT ? sampleTopicRank(random, topic) : sampleGeneralRank(random);
    }

    private int sampleTopicRank(SplittableRandom random, int topic) {
        return getTopicRank(topic, TOPIC_SLOTS.sampleRank(random));
    }

    private int getTopicRank(int topic, int slot) {
        int rank = topicRanks[topic * TERMS_PER_TOPIC + slot];
        if (rank == 0) {
            rank = 100 + TOPIC_RANKS.sampleRank(deriveRandom(topic, slot));
            topicRanks[topic * TERMS_PER_TOPIC + slot] = rank;
        }
        return rank;
    }

    private static int sampleGeneralRank(SplittableRandom random) {
        return (random.nextInt(100) < COMMON_WORD_PERCENT ? COMMON_RANKS : RARE_RANKS).sampleRank(random);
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
