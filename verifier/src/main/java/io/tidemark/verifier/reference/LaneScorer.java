package io.tidemark.verifier.reference;

import io.tidemark.client.Hit;

/** Scores the live documents for one query in one lane. An index is a position in the live rows. */
interface LaneScorer {
    /** Returns the score of a document that passes the filter, or NaN if it does not match. */
    float scoreDocument(int index);

    /** Returns the lane entry of a matching document, with the fields that {@code explain} adds. */
    Hit.LaneEntry explainScore(int index, int rank);
}
