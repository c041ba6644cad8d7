package io.tidemark.index.keyword;

import io.tidemark.api.proto.Statistics;
import io.tidemark.index.keyword.block.BlockTerms;
import io.tidemark.index.keyword.postings.Postings;

/** Adds up the statistics of one query over blocks. Not thread-safe. */
final class StatisticsCounter {
    private final long[] documentFrequencies;
    private long documentCount;
    private long totalLength;

    StatisticsCounter(int termCount) {
        documentFrequencies = new long[termCount];
    }

    void addBlock(BlockTerms terms) {
        documentCount += terms.snapshot().countDocuments();
        totalLength += terms.snapshot().sumLengths();
        for (int term = 0; term < documentFrequencies.length; term++) {
            Postings postings = terms.postings()[term];
            documentFrequencies[term] += postings == null ? 0 : terms.snapshot().countDocuments(postings);
        }
    }

    Statistics toStatistics() {
        Statistics.Builder statistics =
                Statistics.newBuilder().setDocumentCount(documentCount).setTotalLength(totalLength);
        for (long frequency : documentFrequencies) {
            statistics.addDocumentFrequencies(frequency);
        }
        return statistics.build();
    }
}
