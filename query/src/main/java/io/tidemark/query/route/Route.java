package io.tidemark.query.route;

import io.tidemark.query.stream.BatchTarget;
import java.util.BitSet;

/** The partitions that one reader or merger answers for a batch. */
public record Route(BatchTarget target, BitSet partitions) {}
