package io.tidemark.broker.search;

import io.tidemark.api.proto.Lane;
import java.util.concurrent.atomic.LongAdder;

/** Counts a broker's lane searches and those that had to be repeated. Thread-safe. */
public final class RoundCounters {
    private final LongAdder keywordSearchCount = new LongAdder();
    private final LongAdder vectorSearchCount = new LongAdder();
    private final LongAdder keywordSecondRoundCount = new LongAdder();
    private final LongAdder vectorSecondRoundCount = new LongAdder();

    public long getSearchCount(Lane lane) {
        return (lane == Lane.KEYWORD ? keywordSearchCount : vectorSearchCount).sum();
    }

    public long getSecondRoundCount(Lane lane) {
        return (lane == Lane.KEYWORD ? keywordSecondRoundCount : vectorSecondRoundCount).sum();
    }

    void countSearch(Lane lane) {
        (lane == Lane.KEYWORD ? keywordSearchCount : vectorSearchCount).increment();
    }

    void countSecondRound(Lane lane) {
        (lane == Lane.KEYWORD ? keywordSecondRoundCount : vectorSecondRoundCount).increment();
    }
}
