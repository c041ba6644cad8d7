package io.tidemark.controller.placement;

import io.tidemark.controller.proto.Chain.Run;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Divides the ring of partition numbers into one run for each reader, without naming the readers. Runs overlap so that
 * each partition is in as many runs as it has replicas, in different zones, and no two runs are equal if that is avoidable.
 */
final class ChainTemplate {
    /** A weight within this distance of the mean counts as the mean, so that noise changes no run's length. */
    private static final double WEIGHT_TOLERANCE = 0.2;

    private final double[] weights;
    private final List<Ring> rings = new ArrayList<>();

    /** Readers, by zone, that together hold {@code replicaCount} replicas of every partition. */
    private record Ring(List<String> zones, int replicaCount) {}

    private record Span(int firstPartition, int length) {}

    /**
     * @param weights relative to their mean
     * @param readerCounts by zone
     */
    ChainTemplate(double[] weights, Map<String, Integer> readerCounts, int replicaCount) {
        this.weights = Arrays.stream(weights)
                .map(weight -> Math.abs(weight - 1) < WEIGHT_TOLERANCE ? 1 : weight)
                .toArray();
        Map<String, Integer> remaining = new TreeMap<>(readerCounts);
        for (int missingCount = replicaCount; !remaining.isEmpty(); missingCount--) {
            List<String> zones = interleaveZones(remaining, missingCount);
            if (remaining.size() != missingCount && separatesZones(zones, missingCount)) {
                rings.add(new Ring(zones, Math.min(missingCount, zones.size())));
                break;
            }
            // This zone holds exactly one replica of every partition, whatever its number of readers.
            Map.Entry<String, Integer> zone = remaining.size() > missingCount
                    ? Collections.max(remaining.entrySet(), Map.Entry.comparingByValue())
                    : Collections.min(remaining.entrySet(), Map.Entry.comparingByValue());
            rings.add(new Ring(Collections.nCopies(zone.getValue(), zone.getKey()), 1));
            remaining.remove(zone.getKey());
        }
    }

    /** Returns one run for each reader. The first one starts at partition {@code origin}. */
    List<Run> listRuns(int origin) {
        if (rings.size() == 2 && rings.getLast().replicaCount() == 1) {
            Comparator<Ring> bySize =
                    Comparator.comparingInt(ring -> ring.zones().size());
            Ring smaller = Collections.min(rings, bySize);
            Ring larger = Collections.max(rings, bySize);
            if (smaller.zones().size() > 1 && bySize.compare(smaller, larger) < 0) {
                List<Run> peerRuns = listConsecutiveRuns(List.of(smaller), origin);
                return Stream.concat(peerRuns.stream(), listRunsOfLargerRing(larger, peerRuns).stream())
                        .toList();
            }
        }
        return listConsecutiveRuns(rings, origin);
    }

    private List<Run> listConsecutiveRuns(List<Ring> rings, int origin) {
        List<Run> runs = new ArrayList<>();
        Set<Span> usedSpans = new HashSet<>();
        for (int ringIndex = 0; ringIndex < rings.size(); ringIndex++) {
            Ring ring = rings.get(ringIndex);
            int readerCount = ring.zones().size();
            int offset = Math.round((float) ringIndex * weights.length / readerCount / rings.size());
            int[] starts = splitRing(origin + offset, readerCount, usedSpans);
            for (int index = 0; index < readerCount; index++) {
                int endIndex = index + ring.replicaCount();
                int end = starts[endIndex % readerCount] + endIndex / readerCount * weights.length;
                Run run = createRun(ring.zones().get(index), starts[index], end);
                runs.add(run);
                usedSpans.add(new Span(run.getFirstPartition(), run.getLength()));
            }
        }
        return runs;
    }

    /**
     * A run inside one of {@code peerRuns} would get all calls of its partitions when that peer is lost. So one run crosses each
     * boundary between two peers, and the remaining readers share the gaps, which are in the middle of the peers' runs.
     */
    private List<Run> listRunsOfLargerRing(Ring ring, List<Run> peerRuns) {
        int peerCount = peerRuns.size();
        int[] gapLengths = computeGapLengths(
                peerRuns, 1 - (double) peerCount / ring.zones().size());
        int[] gapStarts = new int[peerCount + 1];
        int[] gapEnds = new int[peerCount];
        List<Integer> gapPartitions = new ArrayList<>();
        int peerOffset = 0;
        for (int index = 0; index < peerCount; index++) {
            int peerLength = peerRuns.get(index).getLength();
            int gapLength = gapLengths[index];
            gapStarts[index] = peerRuns.getFirst().getFirstPartition() + peerOffset + (peerLength - gapLength) / 2;
            gapEnds[index] = gapStarts[index] + gapLength;
            IntStream.range(gapStarts[index], gapEnds[index])
                    .forEach(position -> gapPartitions.add(position % weights.length));
            peerOffset += peerLength;
        }
        gapStarts[peerCount] = gapStarts[0] + weights.length;
        List<Run> runs = new ArrayList<>();
        for (int index = 0; index < peerCount; index++) {
            runs.add(createRun(ring.zones().get(index), gapEnds[index], gapStarts[index + 1]));
        }
        runs.addAll(
                listScatteredRuns(ring.zones().subList(peerCount, ring.zones().size()), gapPartitions, peerCount / 2));
        return runs;
    }

    /** Rounds in favor of the long runs, whose loss moves the most calls. */
    private int[] computeGapLengths(List<Run> peerRuns, double gapShare) {
        int[] gapLengths = new int[peerRuns.size()];
        List<Integer> indexes = IntStream.range(0, gapLengths.length).boxed().toList();
        Comparator<Integer> priority =
                Comparator.comparingDouble(index -> peerRuns.get(index).getLength() / (gapLengths[index] + 1.0));
        for (long count = Math.round(gapShare * weights.length); count > 0; count--) {
            gapLengths[Collections.max(indexes, priority)]++;
        }
        return gapLengths;
    }

    /** Divides {@code partitions} into ranges, which keeps the mergers' ranges narrow, and assigns each round-robin to a group of readers. */
    private static List<Run> listScatteredRuns(List<String> zones, List<Integer> partitions, int maxGroupCount) {
        List<Run> runs = new ArrayList<>();
        int groupCount = Math.min(maxGroupCount, zones.size());
        for (int group = 0; group < groupCount; group++) {
            int firstReader = group * zones.size() / groupCount;
            int readerCount = (group + 1) * zones.size() / groupCount - firstReader;
            int start = firstReader * partitions.size() / zones.size();
            int end = (firstReader + readerCount) * partitions.size() / zones.size();
            for (int reader = 0; reader < readerCount; reader++) {
                Run.Builder run = Run.newBuilder().setZone(zones.get(firstReader + reader));
                for (int index = start + reader; index < end; index += readerCount) {
                    run.addScatteredPartitions(partitions.get(index));
                }
                runs.add(run.setLength(run.getScatteredPartitionsCount()).build());
            }
        }
        return runs;
    }

    private Run createRun(String zone, int start, int end) {
        return Run.newBuilder()
                .setZone(zone)
                .setFirstPartition(start % weights.length)
                .setLength(end - start)
                .build();
    }

    /** Returns the ascending starts of {@code spanCount} spans of similar weight, not reduced modulo the ring's size. */
    private int[] splitRing(int origin, int spanCount, Set<Span> usedSpans) {
        int[] starts = new int[spanCount];
        int limit = origin + weights.length;
        double remainingWeight = Arrays.stream(weights).sum();
        int end = origin;
        for (int index = 0; index < spanCount; index++) {
            starts[index] = end;
            double missingWeight = remainingWeight / (spanCount - index);
            while (end < limit && missingWeight > 0) {
                double weight = weights[end % weights.length];
                if (weight > missingWeight) {
                    int firstPartition = starts[index] % weights.length;
                    boolean isShorterUsed = usedSpans.contains(new Span(firstPartition, end - starts[index]));
                    boolean isLongerUsed = usedSpans.contains(new Span(firstPartition, end - starts[index] + 1));
                    if (isShorterUsed == isLongerUsed ? missingWeight < weight / 2 : isLongerUsed) {
                        break;
                    }
                }
                missingWeight -= weight;
                remainingWeight -= weight;
                end++;
            }
        }
        return starts;
    }

    private static List<String> interleaveZones(Map<String, Integer> readerCounts, int replicaCount) {
        Map<String, Integer> remaining = new TreeMap<>(readerCounts);
        int distance = Math.min(replicaCount, readerCounts.size()) - 1;
        List<String> zones = new ArrayList<>();
        while (!remaining.isEmpty()) {
            List<String> recent = zones.subList(Math.max(0, zones.size() - distance), zones.size());
            // Ties go to the zones at the ring's start, so that they are used up before its end.
            String zone = Collections.min(
                    remaining.keySet(),
                    Comparator.<String, Boolean>comparing(recent::contains)
                            .thenComparingInt(candidate -> -remaining.getOrDefault(candidate, 0))
                            .thenComparingInt(
                                    candidate -> zones.contains(candidate) ? zones.indexOf(candidate) : zones.size()));
            zones.add(zone);
            remaining.computeIfPresent(zone, (_, count) -> count == 1 ? null : count - 1);
        }
        return zones;
    }

    private static boolean separatesZones(List<String> zones, int replicaCount) {
        int expectedCount = Math.min(replicaCount, Set.copyOf(zones).size());
        return IntStream.range(0, zones.size())
                .allMatch(start -> IntStream.range(start, start + replicaCount)
                                .mapToObj(index -> zones.get(index % zones.size()))
                                .distinct()
                                .count()
                        == expectedCount);
    }
}
