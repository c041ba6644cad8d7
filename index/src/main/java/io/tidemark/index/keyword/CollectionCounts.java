package io.tidemark.index.keyword;

import io.tidemark.api.proto.Statistics;

/** The mutable form of {@link Statistics}, to which each block adds its visible rows. */
final class CollectionCounts {
    final long[] documentFrequencies;
    /** Scratch memory for one block. */
    final int[] blockFrequencies;

    long documentCount;
    long totalLength;
    /** Stored so that the compiler cannot remove the loads. */
    int prefetchResult;

    CollectionCounts(int termCount) {
        documentFrequencies = new long[termCount];
        blockFrequencies = new int[termCount];
    }

    /** Adds a block whose document frequencies are in {@link #blockFrequencies}. */
    void addBlock(int blockDocumentCount, long blockLength) {
        documentCount += blockDocumentCount;
        totalLength += blockLength;
        for (int term = 0; term < blockFrequencies.length; term++) {
            documentFrequencies[term] += blockFrequencies[term];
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
