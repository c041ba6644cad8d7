package io.tidemark.broker.search;

import com.google.common.collect.ImmutableList;
import io.tidemark.api.proto.Lane;
import java.util.List;

/** The lanes that rank a search. */
public enum SearchMode {
    HYBRID(ImmutableList.of(Lane.KEYWORD, Lane.VECTOR)),
    KEYWORD(ImmutableList.of(Lane.KEYWORD)),
    VECTOR(ImmutableList.of(Lane.VECTOR));

    private final ImmutableList<Lane> rankingLanes;

    SearchMode(ImmutableList<Lane> rankingLanes) {
        this.rankingLanes = rankingLanes;
    }

    List<Lane> getRankingLanes() {
        return rankingLanes;
    }

    /** Every mode needs the keyword lane, which holds the stored text. */
    List<Lane> getRequiredLanes() {
        return this == VECTOR ? HYBRID.rankingLanes : rankingLanes;
    }
}
