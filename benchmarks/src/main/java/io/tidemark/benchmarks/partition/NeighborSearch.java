package io.tidemark.benchmarks.partition;

import static io.tidemark.text.Embedding.DIMENSION_COUNT;

import io.tidemark.benchmarks.workload.EmbeddingAccumulator;
import io.tidemark.benchmarks.workload.Tenant;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/**
 * Finds exact nearest neighbours among billions of tickets, which it generates and never stores. A 16-bit dot product of rounded
 * unit vectors rejects nearly every pair, with a margin that covers the worst rounding. The other pairs are scored exactly.
 */
final class NeighborSearch {
    static final int NEIGHBOR_COUNT = 100;

    private static final VectorSpecies<Short> SPECIES = ShortVector.SPECIES_PREFERRED;
    private static final int TILE_QUERY_COUNT = 2 * SPECIES.length();
    private static final int TILE_TICKET_COUNT = 4;
    private static final int BLOCK_TICKET_COUNT = 128;
    /** Rounding 64 components adds a vector of length 4 at most, and 180 * 180 fits in a short. */
    private static final int SCALE = 176;

    private static final int MAX_ROUNDING_ERROR = 180 * 180 - SCALE * SCALE;
    private static final Comparator<Neighbor> RANK_ORDER =
            Comparator.comparingDouble(Neighbor::score).reversed().thenComparingLong(Neighbor::ticket);

    record Neighbor(long ticket, float score) {}

    /** A query over the tickets below {@code ticketCount}, and its best neighbours so far. */
    static final class Query {
        private final int[] components;
        private final double squaredNorm;
        private final long ticketCount;
        private final PriorityQueue<Neighbor> neighbors = new PriorityQueue<>(RANK_ORDER.reversed());
        private volatile float minScore = -1;

        Query(byte[] embedding, long ticketCount) {
            components =
                    IntStream.range(0, DIMENSION_COUNT).map(i -> embedding[i]).toArray();
            squaredNorm = computeDotProduct(components, components);
            this.ticketCount = ticketCount;
        }

        private synchronized void offerNeighbor(Neighbor neighbor) {
            if (neighbors.size() == NEIGHBOR_COUNT) {
                if (RANK_ORDER.compare(neighbor, neighbors.element()) > 0) {
                    return;
                }
                neighbors.remove();
            }
            neighbors.add(neighbor);
            if (neighbors.size() == NEIGHBOR_COUNT) {
                minScore = neighbors.element().score();
            }
        }
    }

    private final Tenant tenant;
    /** By ticket count descending, so that the queries that a ticket concerns are a prefix. */
    private final List<Query> queries;
    /** Indexed by tile, component, and query within the tile. */
    private final short[] roundedQueries;
    /** Threads race on these bounds, and an outdated one only rejects fewer pairs. */
    private final short[] minDotProducts;

    private final AtomicLong nextTicket = new AtomicLong();

    private NeighborSearch(Tenant tenant, List<Query> unsortedQueries) {
        this.tenant = tenant;
        queries = unsortedQueries.stream()
                .sorted(Comparator.comparingLong(query -> -query.ticketCount))
                .toList();
        minDotProducts = new short[Math.ceilDiv(queries.size(), TILE_QUERY_COUNT) * TILE_QUERY_COUNT];
        Arrays.fill(minDotProducts, Short.MAX_VALUE);
        roundedQueries = new short[minDotProducts.length * DIMENSION_COUNT];
        for (int i = 0; i < queries.size(); i++) {
            int lane = i % TILE_QUERY_COUNT;
            roundVector(
                    queries.get(i).components, roundedQueries, (i - lane) * DIMENSION_COUNT + lane, TILE_QUERY_COUNT);
            minDotProducts[i] = Short.MIN_VALUE;
        }
    }

    /** Returns each query's neighbours, best first. Uses every thread of the common pool. */
    static List<List<Neighbor>> findNeighbors(Tenant tenant, List<Query> queries) {
        NeighborSearch search = new NeighborSearch(tenant, queries);
        IntStream.range(0, Runtime.getRuntime().availableProcessors())
                .parallel()
                .forEach(_ -> search.searchBlocks());
        return queries.stream()
                .map(query -> query.neighbors.stream().sorted(RANK_ORDER).toList())
                .toList();
    }

    private void searchBlocks() {
        EmbeddingAccumulator accumulator = new EmbeddingAccumulator();
        int[][] embeddings = new int[BLOCK_TICKET_COUNT][DIMENSION_COUNT];
        short[] rounded = new short[BLOCK_TICKET_COUNT * DIMENSION_COUNT];
        for (long first; (first = nextTicket.getAndAdd(BLOCK_TICKET_COUNT)) < queries.getFirst().ticketCount; ) {
            for (int i = 0; i < BLOCK_TICKET_COUNT; i++) {
                tenant.embedText(first + i, accumulator, embeddings[i]);
                roundVector(embeddings[i], rounded, i * DIMENSION_COUNT, 1);
            }
            for (int query = 0;
                    query < queries.size() && first < queries.get(query).ticketCount;
                    query += TILE_QUERY_COUNT) {
                searchTiles(query, first, embeddings, rounded);
            }
        }
    }

    private void searchTiles(int firstQuery, long firstTicket, int[][] embeddings, short[] rounded) {
        for (int start = 0; start < BLOCK_TICKET_COUNT; start += TILE_TICKET_COUNT) {
            for (long lanes = matchTile(firstQuery, rounded, start * DIMENSION_COUNT); lanes != 0; lanes &= lanes - 1) {
                for (int i = start; i < start + TILE_TICKET_COUNT; i++) {
                    scoreTicket(firstQuery + Long.numberOfTrailingZeros(lanes), firstTicket + i, embeddings[i]);
                }
            }
        }
    }

    /** Returns one bit for each query of the tile that one of four tickets may rank for. */
    private long matchTile(int firstQuery, short[] tickets, int offset) {
        ShortVector low0 = ShortVector.zero(SPECIES);
        ShortVector low1 = low0;
        ShortVector low2 = low0;
        ShortVector low3 = low0;
        ShortVector high0 = low0;
        ShortVector high1 = low0;
        ShortVector high2 = low0;
        ShortVector high3 = low0;
        for (int i = 0; i < DIMENSION_COUNT; i++) {
            int position = firstQuery * DIMENSION_COUNT + i * TILE_QUERY_COUNT;
            ShortVector low = ShortVector.fromArray(SPECIES, roundedQueries, position);
            ShortVector high = ShortVector.fromArray(SPECIES, roundedQueries, position + SPECIES.length());
            ShortVector component = ShortVector.broadcast(SPECIES, tickets[offset + i]);
            low0 = low0.add(low.mul(component));
            high0 = high0.add(high.mul(component));
            component = ShortVector.broadcast(SPECIES, tickets[offset + DIMENSION_COUNT + i]);
            low1 = low1.add(low.mul(component));
            high1 = high1.add(high.mul(component));
            component = ShortVector.broadcast(SPECIES, tickets[offset + 2 * DIMENSION_COUNT + i]);
            low2 = low2.add(low.mul(component));
            high2 = high2.add(high.mul(component));
            component = ShortVector.broadcast(SPECIES, tickets[offset + 3 * DIMENSION_COUNT + i]);
            low3 = low3.add(low.mul(component));
            high3 = high3.add(high.mul(component));
        }
        ShortVector lowBounds = ShortVector.fromArray(SPECIES, minDotProducts, firstQuery);
        ShortVector highBounds = ShortVector.fromArray(SPECIES, minDotProducts, firstQuery + SPECIES.length());
        long lowLanes = low0.max(low1)
                .max(low2.max(low3))
                .compare(VectorOperators.GE, lowBounds)
                .toLong();
        long highLanes = high0.max(high1)
                .max(high2.max(high3))
                .compare(VectorOperators.GE, highBounds)
                .toLong();
        return lowLanes | (highLanes << SPECIES.length());
    }

    private void scoreTicket(int queryIndex, long ticket, int[] embedding) {
        Query query = queries.get(queryIndex);
        // A zero vector gives NaN, which fails the comparison.
        float score = (float) (computeDotProduct(query.components, embedding)
                / Math.sqrt(query.squaredNorm * computeDotProduct(embedding, embedding)));
        if (score >= query.minScore && ticket < query.ticketCount) {
            query.offerNeighbor(new Neighbor(ticket, score));
            minDotProducts[queryIndex] = (short) (query.minScore * SCALE * SCALE - MAX_ROUNDING_ERROR - 1);
        }
    }

    private static void roundVector(int[] components, short[] output, int offset, int stride) {
        // Fixed-point arithmetic with 20 fraction bits is several times as fast as Math.round.
        int factor = (int) ((SCALE << 20) / Math.sqrt(Math.max(1, computeDotProduct(components, components))));
        for (int i = 0; i < DIMENSION_COUNT; i++) {
            output[offset + i * stride] = (short) ((components[i] * factor + (1 << 19)) >> 20);
        }
    }

    private static int computeDotProduct(int[] left, int[] right) {
        int sum = 0;
        for (int i = 0; i < DIMENSION_COUNT; i++) {
            sum += left[i] * right[i];
        }
        return sum;
    }
}
