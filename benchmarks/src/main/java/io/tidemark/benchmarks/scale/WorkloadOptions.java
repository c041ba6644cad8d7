package io.tidemark.benchmarks.scale;

import io.tidemark.benchmarks.workload.Shard;
import io.tidemark.benchmarks.workload.StreamedWorkload;
import picocli.CommandLine.Option;

/** A picocli mixin. Every client of one run passes the same values, except for {@code --client-index}. */
public final class WorkloadOptions {
    @Option(names = "--documents", required = true, paramLabel = "N", description = "Documents in all collections.")
    private long documentCount;

    @Option(names = "--tenants", paramLabel = "N", description = "Collections; 1 is the whole-corpus workload.")
    private int tenantCount = 1;

    @Option(
            names = "--tenants-per-rank",
            paramLabel = "N",
            description = "Tenants of each Zipf rank. Raise it with --documents and --tenants to keep tenant sizes.")
    private int tenantsPerRank = 1;

    @Option(names = "--seed", paramLabel = "N", description = "Determines the documents.")
    private long seed = 1;

    @Option(names = "--client-count", paramLabel = "N", description = "Processes that share the work.")
    private int clientCount = 1;

    @Option(names = "--client-index", paramLabel = "N", description = "This process, from 0.")
    private int clientIndex;

    public Shard getShard() {
        return new Shard(clientIndex, clientCount);
    }

    int getTenantsPerRank() {
        return tenantsPerRank;
    }

    public StreamedWorkload createWorkload(long trafficSeed) {
        return describeReplay(trafficSeed).createWorkload();
    }

    CommitRecord.Replay describeReplay(long startTime) {
        return new CommitRecord.Replay(
                new StreamedWorkload.Corpus(seed, documentCount, tenantCount, tenantsPerRank), getShard(), startTime);
    }
}
