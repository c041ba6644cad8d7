package io.tidemark.client;

/** The numerator of each lane's term in a hybrid score, from 0 to 1,000. */
public record LaneWeights(double keyword, double vector) {}
