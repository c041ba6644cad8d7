package io.tidemark.benchmarks.workload;

import io.tidemark.client.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import tools.jackson.databind.SequenceWriter;
import tools.jackson.databind.SerializationFeature;

/**
 * Writes a workload. Tenant sizes follow Zipf's law, and each tenant's share of the traffic equals its share of the
 * documents. One tenant is the whole-corpus workload.
 *
 * @param writesPerQuery document changes a query; a ticket merge is one request with two changes
 */
public record WorkloadGenerator(long seed, int documentCount, int tenantCount, int queryCount, double writesPerQuery) {
    public WorkloadGenerator {
        if (tenantCount < 1 || documentCount < tenantCount || queryCount < 1 || writesPerQuery < 0) {
            throw new IllegalArgumentException(
                    "expected 1 <= tenant count <= document count, query count >= 1 and writes per query >= 0, but got %d, %d, %d and %s"
                            .formatted(tenantCount, documentCount, queryCount, writesPerQuery));
        }
    }

    public void writeWorkload(Workload workload) throws IOException {
        Files.createDirectories(workload.directory());
        TicketText text = new TicketText(seed);
        int[] endOffsets = computeEndOffsets();
        List<Tenant> tenants = IntStream.range(0, tenantCount)
                .mapToObj(index -> new Tenant(
                        text,
                        index,
                        tenantCount == 1 ? "tickets" : "tenant-" + index,
                        endOffsets[index] - (index == 0 ? 0 : endOffsets[index - 1])))
                .toList();
        try (SequenceWriter collections = openWriter(workload.getCollectionsFile());
                SequenceWriter load = openWriter(workload.getLoadFile())) {
            for (Tenant tenant : tenants) {
                collections.write(tenant.toCollectionLine());
                tenant.generateLoad(load::write);
            }
        }
        SplittableRandom random = new SplittableRandom(seed);
        try (SequenceWriter queries = openWriter(workload.getQueriesFile());
                SequenceWriter writes = openWriter(workload.getWritesFile())) {
            long changeCount = 0;
            for (int queryNumber = 1; queryNumber <= queryCount; queryNumber++) {
                queries.write(tenants.get(sampleTenantIndex(random, endOffsets)).generateQuery(random));
                while (changeCount < queryNumber * writesPerQuery) {
                    Workload.WriteLine write =
                            tenants.get(sampleTenantIndex(random, endOffsets)).generateWrite(random);
                    writes.write(write);
                    changeCount += write.listIds().size();
                }
            }
        }
    }

    /** Returns the cumulative document counts; every tenant has at least one document. */
    private int[] computeEndOffsets() {
        double[] weights = IntStream.rangeClosed(1, tenantCount)
                .mapToDouble(rank -> 1.0 / rank)
                .toArray();
        for (int index = 1; index < tenantCount; index++) {
            weights[index] += weights[index - 1];
        }
        return IntStream.range(0, tenantCount)
                .map(index -> index
                        + 1
                        + (int) Math.round((documentCount - tenantCount) * weights[index] / weights[tenantCount - 1]))
                .toArray();
    }

    private int sampleTenantIndex(SplittableRandom random, int[] endOffsets) {
        int index = Arrays.binarySearch(endOffsets, random.nextInt(documentCount) + 1);
        return index >= 0 ? index : -index - 1;
    }

    private static SequenceWriter openWriter(Path file) {
        return Json.MAPPER
                .writer()
                .without(SerializationFeature.FLUSH_AFTER_WRITE_VALUE)
                .withRootValueSeparator("\n")
                .writeValues(file);
    }
}
