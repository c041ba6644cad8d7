package io.tidemark.benchmarks.workload;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Divides documents among tenants by Zipf's law, largest first. Every tenant has at least one. */
final class TenantSizes {
    private final long[] endOffsets;

    /** @param tenantsPerRank how many tenants share each size, which repeats one distribution that many times */
    TenantSizes(long documentCount, int tenantCount, int tenantsPerRank) {
        double[] weights = IntStream.range(0, tenantCount)
                .map(index -> index / tenantsPerRank + 1)
                .mapToDouble(rank -> 1.0 / rank)
                .toArray();
        for (int index = 1; index < tenantCount; index++) {
            weights[index] += weights[index - 1];
        }
        endOffsets = IntStream.range(0, tenantCount)
                .mapToLong(index -> index
                        + 1
                        + Math.round((documentCount - tenantCount) * weights[index] / weights[tenantCount - 1]))
                .toArray();
    }

    List<Tenant> createTenants(TextModel text, Shard shard) {
        return IntStream.range(0, endOffsets.length)
                .mapToObj(index -> new Tenant(
                        text,
                        index,
                        endOffsets.length == 1 ? "tickets" : "tenant-" + index,
                        endOffsets[index] - (index == 0 ? 0 : endOffsets[index - 1]),
                        shard))
                .toList();
    }

    /** Picks a tenant with a probability proportional to its size. */
    int sampleTenantIndex(SplittableRandom random) {
        int index = Arrays.binarySearch(endOffsets, Tenant.sampleBelow(random, endOffsets[endOffsets.length - 1]) + 1);
        return index >= 0 ? index : -index - 1;
    }
}
