package io.tidemark.benchmarks.workload;

import io.tidemark.client.Document;
import io.tidemark.client.WriteRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** Five-word documents without attributes, in the workload's vocabulary, for loads that are limited by disk. */
public final class ShortDocuments {
    private static final int WORD_COUNT = 5;

    private final TicketText text;

    public ShortDocuments(long seed) {
        text = new TicketText(seed);
    }

    /** Returns upserts of {@code documentCount} consecutive ids, none of which a generated workload uses. */
    public WriteRequest generateBatch(int tenantIndex, long firstNumber, int documentCount) {
        SplittableRandom random = text.deriveRandom(-1, tenantIndex, firstNumber);
        List<Document> documents = new ArrayList<>(documentCount);
        for (long number = firstNumber; number < firstNumber + documentCount; number++) {
            int topic = text.sampleTopic(random, tenantIndex);
            documents.add(new Document(
                    Long.toString(number, Character.MAX_RADIX), text.generateKeywords(random, topic, WORD_COUNT)));
        }
        return WriteRequest.ofUpserts(documents);
    }
}
