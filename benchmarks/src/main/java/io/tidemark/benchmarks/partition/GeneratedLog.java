package io.tidemark.benchmarks.partition;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.tidemark.api.log.LogClient;
import io.tidemark.api.log.Mutation;
import io.tidemark.api.proto.Operation;
import io.tidemark.benchmarks.cluster.SimulatedView;
import io.tidemark.benchmarks.workload.Tenant;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** A subscription to the workload's changes of two partitions, 500 a second. The seed and {@code startTs} determine every record. */
final class GeneratedLog implements LogClient.Subscription {
    static final long CHANGE_INTERVAL_MICROS = 2000;

    private static final int MAX_BATCH_SIZE = 4096;
    private static final Duration POLL_INTERVAL = Duration.ofMillis(2);

    private final PartitionWorkload workload;
    private final List<Tenant> tenants;
    private final SplittableRandom random;
    private final Thread thread;
    private volatile boolean isClosed;
    private long nextCommitTs;

    /** Delivers both partitions. A reader ignores those that it did not ask for. */
    GeneratedLog(PartitionWorkload workload, long startTs, long afterTs, LogClient.LogConsumer consumer) {
        this.workload = workload;
        tenants = Stream.generate(workload::createTenant)
                .limit(ReaderPartitions.PARTITION_COUNT)
                .toList();
        random = new SplittableRandom(workload.seed());
        nextCommitTs = startTs;
        thread = Thread.ofPlatform().name("generated-log").daemon().unstarted(() -> deliverCuts(afterTs, consumer));
        thread.start();
    }

    private void deliverCuts(long afterTs, LogClient.LogConsumer consumer) {
        while (nextCommitTs <= afterTs) {
            var _ = generateRecord();
        }
        long deliveredTs = afterTs;
        while (!isClosed) {
            long cutTs = SimulatedView.readLatestTs();
            if (cutTs <= deliveredTs) {
                Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
                continue;
            }
            List<Mutation> mutations = new ArrayList<>();
            while (nextCommitTs <= cutTs && mutations.size() < MAX_BATCH_SIZE) {
                mutations.addAll(generateRecord());
            }
            deliveredTs = Math.min(cutTs, nextCommitTs - 1);
            consumer.applyMutations(mutations, deliveredTs);
        }
    }

    private List<Mutation> generateRecord() {
        int partition = random.nextInt(tenants.size());
        ByteString idSuffix = ByteString.copyFromUtf8(ReaderPartitions.getIdSuffix(partition));
        List<Mutation> mutations = new ArrayList<>();
        for (Mutation mutation : PartitionBuilder.convertWrite(
                tenants.get(partition).generateWrite(random).toRequest(), nextCommitTs, workload.getCollection())) {
            Operation.Builder operation = mutation.operation().toBuilder().setPartition(partition);
            mutations.add(new Mutation(
                    nextCommitTs,
                    mutation.collectionId(),
                    operation.setId(operation.getId().concat(idSuffix)).build()));
        }
        nextCommitTs += mutations.size() * CHANGE_INTERVAL_MICROS;
        return mutations;
    }

    @Override
    public void close() {
        isClosed = true;
        if (!Thread.currentThread().equals(thread)) {
            Uninterruptibles.joinUninterruptibly(thread);
        }
    }
}
