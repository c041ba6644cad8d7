package io.tidemark.benchmarks.workload;

import io.tidemark.client.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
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
        writeWorkload(workload, new TicketText(seed));
    }

    public void writeWorkload(Workload workload, TextModel text) throws IOException {
        Files.createDirectories(workload.directory());
        TenantSizes sizes = new TenantSizes(documentCount, tenantCount, 1);
        List<Tenant> tenants = sizes.createTenants(text, Shard.WHOLE);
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
                queries.write(tenants.get(sizes.sampleTenantIndex(random)).generateQuery(random));
                while (changeCount < queryNumber * writesPerQuery) {
                    Workload.WriteLine write =
                            tenants.get(sizes.sampleTenantIndex(random)).generateWrite(random);
                    writes.write(write);
                    changeCount += write.listIds().size();
                }
            }
        }
    }

    private static SequenceWriter openWriter(Path file) {
        return Json.MAPPER
                .writer()
                .without(SerializationFeature.FLUSH_AFTER_WRITE_VALUE)
                .withRootValueSeparator("\n")
                .writeValues(file);
    }
}
