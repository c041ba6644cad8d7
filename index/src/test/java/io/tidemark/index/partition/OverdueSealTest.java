package io.tidemark.index.partition;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tidemark.api.log.Mutation;
import io.tidemark.api.proto.Filter;
import io.tidemark.api.proto.Operation;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class OverdueSealTest {
    private static final int LAST_TS = 60;

    @Test
    @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void writerNeitherRunsNorWaitsForAMerge(@TempDir Path directory) throws IOException {
        PartitionFixture fixture = new PartitionFixture(directory);
        Queue<Runnable> compactions = new ConcurrentLinkedQueue<>();
        try (PartitionIndex index = fixture.openIndex(compactions::add, Runnable::run, 1024)) {
            index.limitHeadHeap(1);
            for (int commitTs = 1; commitTs < LAST_TS; commitTs++) {
                applyUpsert(fixture, index, commitTs);
            }

            Thread writer = Thread.currentThread();
            CompletableFuture<Boolean> mergeStarted = new CompletableFuture<>();
            CompletableFuture<Boolean> mergeResumed = new CompletableFuture<>();
            fixture.retentionHook = () -> {
                if (!Thread.currentThread().equals(writer)) {
                    mergeStarted.complete(true);
                    mergeResumed.join();
                }
            };
            var compaction = CompletableFuture.runAsync(compactions.remove(), Thread::startVirtualThread);
            CompletableFuture.anyOf(mergeStarted, compaction).join();
            assertThat(mergeStarted).as("a merge in the background").isDone();

            applyUpsert(fixture, index, LAST_TS);
            mergeResumed.complete(true);
            compaction.join();
            for (long snapshotTs = LAST_TS - 1; snapshotTs <= LAST_TS; snapshotTs++) {
                try (PartitionSnapshot snapshot = index.acquireSnapshot(snapshotTs)) {
                    PartitionModel.verifySnapshot(snapshot, fixture.log, 1, snapshotTs, Filter.getDefaultInstance());
                }
            }
        }
    }

    /** The last upsert replaces the first. */
    private static void applyUpsert(PartitionFixture fixture, PartitionIndex index, int commitTs) throws IOException {
        Operation.Builder upsert = Operation.newBuilder()
                .setId(ByteString.copyFromUtf8("d" + commitTs % (LAST_TS - 1)))
                .setText(ByteString.copyFromUtf8("refund ".repeat(30_000)));
        fixture.log.add(new Mutation(commitTs, 1, upsert.build()));
        index.applyMutations(fixture.log, commitTs);
    }
}
