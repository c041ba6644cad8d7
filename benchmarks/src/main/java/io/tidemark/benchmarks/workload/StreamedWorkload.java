package io.tidemark.benchmarks.workload;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;

/** One client's share of a workload that is too large for files. It is generated as it is read, and never repeats. */
public final class StreamedWorkload implements RequestSource {
    /** A ticket merge, 8% of the requests, changes two documents; some merges become edits. */
    public static final double CHANGES_PER_WRITE = 1.07;

    public static final int CHANGES_PER_QUERY = 2;

    private final TenantSizes sizes;
    // Writes change a tenant's state, so each stream has its own copy.
    private final List<Tenant> queriedTenants;
    private final List<Tenant> writtenTenants;
    private final SplittableRandom queryRandom;
    private final SplittableRandom writeRandom;

    /** The parameters that determine the loaded documents. See {@link TenantSizes} for {@code tenantsPerRank}. */
    public record Corpus(long seed, long documentCount, int tenantCount, int tenantsPerRank) {
        public Corpus {
            if (tenantsPerRank < 1 || tenantCount < tenantsPerRank || documentCount < tenantCount) {
                throw new IllegalArgumentException(
                        "expected 1 <= tenants per rank <= tenant count <= document count, but got %d, %d and %d"
                                .formatted(tenantsPerRank, tenantCount, documentCount));
            }
        }
    }

    /** The range {@code [start, end)} of one shard's tickets in one tenant. */
    public record LoadBatch(Tenant tenant, long start, long end) {}

    public StreamedWorkload(Corpus corpus, Shard shard, long trafficSeed) {
        sizes = new TenantSizes(corpus.documentCount(), corpus.tenantCount(), corpus.tenantsPerRank());
        TextModel text = new TicketText(corpus.seed());
        queriedTenants = sizes.createTenants(text, shard);
        writtenTenants = sizes.createTenants(text, shard);
        SplittableRandom random = new TicketText(trafficSeed).deriveRandom(shard.index());
        queryRandom = random.split();
        writeRandom = random.split();
    }

    public List<LoadBatch> listLoadBatches(int maxDocumentCount) {
        return queriedTenants.stream()
                .flatMap(tenant -> LongStream.iterate(
                                0, start -> start < tenant.getInitialTicketCount(), start -> start + maxDocumentCount)
                        .mapToObj(start -> new LoadBatch(
                                tenant, start, Math.min(start + maxDocumentCount, tenant.getInitialTicketCount()))))
                .toList();
    }

    @Override
    public List<Workload.CollectionLine> listCollections() {
        return queriedTenants.stream().map(Tenant::toCollectionLine).toList();
    }

    @Override
    public Workload.QueryLine readQuery() {
        return queriedTenants.get(sizes.sampleTenantIndex(queryRandom)).generateQuery(queryRandom);
    }

    @Override
    public Workload.WriteLine readWrite() {
        return writtenTenants.get(sizes.sampleTenantIndex(writeRandom)).generateWrite(writeRandom);
    }

    /** Advances the write stream as {@link #readWrite} does, but generates no text. */
    public Tenant.WritePlan planWrite() {
        return writtenTenants.get(sizes.sampleTenantIndex(writeRandom)).planWrite(writeRandom);
    }

    @Override
    public double getWritesPerQuery() {
        return CHANGES_PER_QUERY / CHANGES_PER_WRITE;
    }

    @Override
    public double getPassCount() {
        return 0;
    }

    @Override
    public void close() {}
}
