package io.tidemark.reader.proof;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Seeded corpora and queries on which estimates and tie limits go wrong. */
final class CorpusGenerator {
    private static final int VOCABULARY_SIZE = 2_000;
    private static final int DOCUMENT_COUNT = 5_000;
    private static final int TIE_COUNT = 100_000;

    enum Shape {
        UNIFORM(8),
        MANY_SMALL_PARTITIONS(200),
        /** Sizes halve from one partition to the next, lengths and vocabularies differ, and the last six are empty. */
        SKEWED_AND_EMPTY_PARTITIONS(16),
        /** The term "alpha" is rare until the last writes, which add it to thousands of documents in two partitions. */
        DOCUMENT_FREQUENCY_SURGE(8),
        IDENTICAL_TEXTS(32),
        /** "alpha" and "beta" have equal frequencies in the collection, but not in a partition. */
        EQUAL_SCORES_OF_DIFFERENT_SIGNATURES(12);

        final int partitionCount;

        Shape(int partitionCount) {
            this.partitionCount = partitionCount;
        }
    }

    private final Shape shape;
    private final Random random;
    private final List<Write> writes = new ArrayList<>();

    CorpusGenerator(Shape shape, Random random) {
        this.shape = shape;
        this.random = random;
    }

    List<Write> generateWrites() {
        for (int i = 0; i < DOCUMENT_COUNT; i++) {
            int partition = choosePartition();
            boolean hasRareTerm = shape == Shape.DOCUMENT_FREQUENCY_SURGE && i % 40 == 0;
            addDocument(partition, generateText(partition) + (hasRareTerm ? " alpha" : ""));
        }
        for (int i = 0; shape == Shape.IDENTICAL_TEXTS && i < TIE_COUNT + DOCUMENT_COUNT / 2; i++) {
            addDocument(choosePartition(), "alpha beta w1 reply");
        }
        for (int i = 0; i < DOCUMENT_COUNT / 2; i++) {
            Write replaced = writes.get(random.nextInt(writes.size()));
            addWrite(replaced.partition(), replaced.id(), i % 3 == 0 ? null : generateText(replaced.partition()));
        }
        for (int i = 0; shape == Shape.DOCUMENT_FREQUENCY_SURGE && i < DOCUMENT_COUNT; i++) {
            addDocument(i % 2, generateText(i % 2) + " alpha");
        }
        for (int i = 0; shape == Shape.EQUAL_SCORES_OF_DIFFERENT_SIGNATURES && i < DOCUMENT_COUNT / 10; i++) {
            int firstCount = random.nextInt(3);
            int secondCount = random.nextInt(3);
            String padding = "reply ".repeat(random.nextInt(6));
            addDocument(choosePartition(), padding + "alpha ".repeat(firstCount) + "beta ".repeat(secondCount));
            addDocument(choosePartition(), padding + "beta ".repeat(firstCount) + "alpha ".repeat(secondCount));
        }
        return writes;
    }

    /** Returns distinct terms, of which some occur in no document. */
    List<String> generateTerms() {
        int termCount = random.nextInt(20) == 0 ? random.nextInt(20, 400) : random.nextInt(1, 5);
        if (shape == Shape.IDENTICAL_TEXTS) {
            // Bounds the time of the brute-force ranking.
            termCount = Math.min(termCount, 4);
        }
        return Stream.generate(() -> switch (random.nextInt(8)) {
                    case 0, 1 -> "alpha";
                    case 2 -> "beta";
                    case 3 -> "unknown" + random.nextInt(1_000);
                    default -> generateWord(0);
                })
                .distinct()
                .limit(termCount)
                .toList();
    }

    private int choosePartition() {
        return shape == Shape.SKEWED_AND_EMPTY_PARTITIONS
                ? Integer.numberOfTrailingZeros(random.nextInt() | (1 << 9))
                : random.nextInt(shape.partitionCount);
    }

    private String generateText(int partition) {
        int skew = shape == Shape.SKEWED_AND_EMPTY_PARTITIONS ? partition : 0;
        int maxLength = (random.nextInt(20) == 0 ? 200 : 20) * (1 + skew);
        return Stream.generate(() -> generateWord(skew))
                .limit(random.nextInt(maxLength))
                .collect(Collectors.joining(" "));
    }

    /** Ranks have a Zipf distribution. */
    private String generateWord(int rankOffset) {
        return "w" + (rankOffset + (int) StrictMath.pow(VOCABULARY_SIZE, random.nextDouble()));
    }

    /** Ids are unrelated to the order of the writes, so the lowest ids of a tie are in every segment and head. */
    private void addDocument(int partition, String text) {
        addWrite(partition, random.nextInt(1_000) + "-" + writes.size(), text);
    }

    private void addWrite(int partition, String id, @Nullable String text) {
        writes.add(new Write(writes.size() + 1L, partition, id, text, random.nextInt(Write.PRIORITY_COUNT)));
    }
}
