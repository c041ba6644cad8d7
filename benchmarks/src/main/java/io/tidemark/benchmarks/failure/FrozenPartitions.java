package io.tidemark.benchmarks.failure;

import io.tidemark.benchmarks.replay.QueryLabels;
import io.tidemark.benchmarks.replay.ReplayListener;
import io.tidemark.benchmarks.replay.Timing;
import io.tidemark.client.TidemarkClientException;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/** The partitions whose keyword replicas are all frozen, and the refusals of the queries that need one. */
final class FrozenPartitions implements ReplayListener {
    private static final Pattern PARTITION_NAME = Pattern.compile("partition (\\d+)");

    private final Testbed testbed;
    private final Map<String, Set<Integer>> partitionsByCollection = new HashMap<>();
    private final Set<Integer> frozenPartitions = ConcurrentHashMap.newKeySet();
    private final Set<String> affectedCollections = ConcurrentHashMap.newKeySet();
    private final Map<String, Long> refusalCounts = new ConcurrentHashMap<>();
    private final Map<String, String> unnamedRefusals = new ConcurrentHashMap<>();
    private List<String> frozenReaders = List.of();

    /** @param collections in the order of their creation, in which the catalog assigns consecutive partitions */
    FrozenPartitions(Testbed testbed, List<String> collections) {
        this.testbed = testbed;
        int partitionCount = testbed.listPartitionStatuses().size();
        int firstPartition = 0;
        for (String collection : collections) {
            int endPartition =
                    firstPartition + testbed.client.getCollection(collection).partitions();
            partitionsByCollection.put(
                    collection,
                    IntStream.range(firstPartition, endPartition)
                            .mapToObj(partition -> partition % partitionCount)
                            .collect(Collectors.toSet()));
            firstPartition = endPartition;
        }
    }

    /** Returns the sorted names of each partition's keyword readers. */
    static List<List<String>> listKeywordReaders(Testbed testbed) {
        return testbed.listPartitionStatuses().stream()
                .map(status -> status.get("keyword_readers")
                        .valueStream()
                        .map(JsonNode::asString)
                        .sorted()
                        .toList())
                .toList();
    }

    /** Returns the readers to freeze: those that hold all replicas of at least one partition, and of the fewest. */
    List<String> selectReaders() {
        List<List<String>> placement = listKeywordReaders(testbed);
        frozenReaders = Collections.min(
                placement,
                Comparator.comparingLong(readers ->
                        placement.stream().filter(readers::containsAll).count()));
        IntStream.range(0, placement.size())
                .filter(partition -> frozenReaders.containsAll(placement.get(partition)))
                .forEach(frozenPartitions::add);
        partitionsByCollection.forEach((collection, partitions) -> {
            if (!Collections.disjoint(partitions, frozenPartitions)) {
                affectedCollections.add(collection);
            }
        });
        return frozenReaders;
    }

    boolean sharePartition(String firstCollection, String secondCollection) {
        return !Collections.disjoint(
                Objects.requireNonNull(partitionsByCollection.get(firstCollection)),
                Objects.requireNonNull(partitionsByCollection.get(secondCollection)));
    }

    boolean isAffected(QueryLabels labels) {
        return affectedCollections.contains(labels.collection());
    }

    /** Returns true once other readers serve every frozen partition. */
    boolean isReplaced() {
        List<List<String>> placement = listKeywordReaders(testbed);
        return frozenPartitions.stream().noneMatch(partition -> frozenReaders.containsAll(placement.get(partition)))
                && testbed.client.getStatusJson().get("lagging_partitions").isEmpty();
    }

    @Override
    public void onPageRefused(QueryLabels labels, TidemarkClientException failure, Timing timing) {
        if (isAffected(labels)) {
            refusalCounts.merge(failure.getCode(), 1L, Long::sum);
            Matcher name = PARTITION_NAME.matcher(failure.getError().message());
            if (name.results().noneMatch(result -> frozenPartitions.contains(Integer.valueOf(result.group(1))))) {
                unnamedRefusals.putIfAbsent(
                        failure.getCode(), failure.getError().message());
            }
        }
    }

    void checkRefusals(Verdict verdict) {
        verdict.putFigure("frozen_partition_count", frozenPartitions.size());
        verdict.putFigure("affected_collection_count", affectedCollections.size());
        verdict.putFigure("affected_refusals", refusalCounts);
        verdict.putFigure("unnamed_refusal_examples", unnamedRefusals);
        verdict.checkGate("refusals_name_a_frozen_partition", !refusalCounts.isEmpty() && unnamedRefusals.isEmpty());
    }
}
