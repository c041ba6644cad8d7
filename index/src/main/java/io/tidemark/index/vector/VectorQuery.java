package io.tidemark.index.vector;

import io.tidemark.api.proto.VectorRequest;
import io.tidemark.index.spi.PartitionSources;
import java.util.List;

/** One search over {@code partitions} with one shared top k. The sources must stay open until the search returns. */
public record VectorQuery(
        List<PartitionSources<VectorIndex>> partitions, long collectionId, long snapshotTs, VectorRequest request) {}
