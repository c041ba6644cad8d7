package io.tidemark.indexer.repair;

import io.tidemark.api.proto.SegmentInfo;
import java.util.List;
import java.util.Set;

/**
 * How a replay treats the collections whose bulk-loaded rows its base lacks.
 *
 * @param segments the rows of the loads that are intact or built again; the log has the rest of those collections
 * @param copiedIds the collections that no damaged segment has, and whose rows come from the current segments
 * @param excludedIds the collections without a source, which the replacement omits
 */
record MissingLoads(List<SegmentInfo> segments, Set<Long> copiedIds, Set<Long> excludedIds) {}
