package io.tidemark.clustertests;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.tidemark.benchmarks.cluster.ManagedCluster;
import io.tidemark.client.ClientOptions;
import io.tidemark.client.CollectionSettings;
import io.tidemark.client.Document;
import io.tidemark.client.HiddenCollection;
import io.tidemark.client.Hit;
import io.tidemark.client.SearchRequest;
import io.tidemark.client.SearchResponse;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.TidemarkClientException;
import io.tidemark.client.WriteRequest;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Replaces a collection again and again while both brokers write to it and search it, and checks every answer. */
class ReplaceTest {
    private static final String NAME = "tickets";
    private static final String SOURCE_NAME = "next";
    private static final int REPLACEMENT_COUNT = 16;
    private static final int PAGE_LIMIT = 1_000;

    /** The ids with which each collection was published, by {@code published_ts}. */
    private final NavigableMap<Long, List<String>> publishedIds = new ConcurrentSkipListMap<>(Map.of(0L, List.of()));

    private final NavigableMap<Long, String> writtenIds = new ConcurrentSkipListMap<>();
    private final NavigableMap<Long, String> sourceWrittenIds = new ConcurrentSkipListMap<>();
    private final Queue<SearchResponse> responses = new ConcurrentLinkedQueue<>();
    private volatile boolean isFinished;

    @Test
    void everySearchSeesOneWholeCollectionWithItsWrites(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
            throws Exception {
        try (ManagedCluster cluster =
                        TestLauncher.startCluster(directory, List.of("--partitions=4", "--set=flush_interval=1s"));
                TidemarkClient first = createClient(cluster.getBrokers().getFirst());
                TidemarkClient second = createClient(cluster.getBrokers().getLast());
                ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            first.createCollection(NAME);
            List<Future<?>> loads = new ArrayList<>();
            for (TidemarkClient client : List.of(first, second)) {
                loads.add(repeatAction(executor, () -> writeDocument(client, NAME, writtenIds)));
                loads.add(repeatAction(executor, () -> writeToSource(client)));
                loads.add(repeatAction(executor, () -> responses.add(client.search(NAME, createSearch()))));
            }
            try {
                for (int index = 0; index < REPLACEMENT_COUNT; index++) {
                    replaceCollection(cluster, first, index);
                }
            } finally {
                isFinished = true;
            }
            for (Future<?> load : loads) {
                load.get();
            }
        }

        assertThat(writtenIds).isNotEmpty();
        assertThat(sourceWrittenIds).isNotEmpty();
        for (SearchResponse response : responses) {
            assertThat(response.hits())
                    .as("snapshot %d; publications %s", response.snapshotTs(), publishedIds.keySet())
                    .extracting(Hit::id)
                    .containsExactlyInAnyOrderElementsOf(listExpectedIds(response.snapshotTs()));
        }
    }

    private List<String> listExpectedIds(long snapshotTs) {
        long publishedTs = publishedIds.floorKey(snapshotTs);
        long previousTs = Objects.requireNonNullElse(publishedIds.lowerKey(publishedTs), 0L);
        List<String> ids = new ArrayList<>(publishedIds.get(publishedTs));
        ids.addAll(sourceWrittenIds.subMap(previousTs, publishedTs).values());
        ids.addAll(writtenIds.subMap(publishedTs, false, snapshotTs, true).values());
        return ids;
    }

    /** Alternates between a hidden and a visible source, and varies the partition count. */
    private void replaceCollection(ManagedCluster cluster, TidemarkClient client, int index) {
        CollectionSettings settings = CollectionSettings.DEFAULT.withPartitions(1 + index % 3);
        List<String> ids =
                IntStream.range(0, 20).mapToObj(number -> index + "-" + number).toList();
        // The paused broker resumes with a view from before the publication.
        List<String> pausedNames = index % 4 < 2
                ? List.of()
                : List.of(cluster.listNodeNames("broker").getLast());
        long publishedTs;
        if (index % 2 == 0) {
            try (HiddenCollection hidden = client.createHiddenCollection(NAME, settings, "build " + index)) {
                writeInTwoRequests(client, hidden.getName(), ids);
                publishedTs = callDuringPause(cluster, pausedNames, hidden::publishOrReplace);
            }
            assertThat(client.getCollection(NAME).origin()).isEqualTo("build " + index);
        } else {
            client.createCollection(SOURCE_NAME, settings);
            writeInTwoRequests(client, SOURCE_NAME, ids);
            publishedTs = callDuringPause(cluster, pausedNames, () -> client.replaceCollection(NAME, SOURCE_NAME));
        }
        publishedIds.put(publishedTs, ids);
        responses.add(client.search(
                NAME, createSearch().withMinTs(client.getCollection(NAME).snapshotTs())));
    }

    private static long callDuringPause(ManagedCluster cluster, List<String> nodeNames, LongSupplier call) {
        if (nodeNames.isEmpty()) {
            return call.getAsLong();
        }
        cluster.pauseNodes(nodeNames);
        try {
            return call.getAsLong();
        } finally {
            cluster.resumeNodes(nodeNames);
        }
    }

    private void writeToSource(TidemarkClient client) {
        try {
            writeDocument(client, SOURCE_NAME, sourceWrittenIds);
        } catch (TidemarkClientException e) {
            assertThat(e.getError().code()).isEqualTo("collection_not_found");
        }
    }

    private static void writeInTwoRequests(TidemarkClient client, String name, List<String> ids) {
        Lists.partition(ids, ids.size() / 2).forEach(part -> client.write(name, createWrite(part)));
    }

    private void writeDocument(TidemarkClient client, String name, NavigableMap<Long, String> idsByCommitTs) {
        // One page must hold the whole collection, however long a replacement takes.
        if (idsByCommitTs.tailMap(publishedIds.lastKey()).size() > PAGE_LIMIT / 3) {
            return;
        }
        String id = UUID.randomUUID().toString();
        idsByCommitTs.put(client.write(name, createWrite(List.of(id))), id);
    }

    private static WriteRequest createWrite(List<String> ids) {
        return WriteRequest.ofUpserts(
                        ids.stream().map(id -> new Document(id, "refund")).toList())
                .withTimeoutMs(30_000);
    }

    private static SearchRequest createSearch() {
        return SearchRequest.of("refund").withLimit(PAGE_LIMIT).withTimeoutMs(30_000);
    }

    /** Sends no {@code min_ts}, so that a broker may answer from a stale view. */
    private static TidemarkClient createClient(URI broker) {
        return new TidemarkClient(
                List.of(broker), ClientOptions.DEFAULT.withMaxAttemptCount(30).withReadYourWrites(false));
    }

    private Future<?> repeatAction(ExecutorService executor, Runnable action) {
        return executor.submit(() -> {
            while (!isFinished) {
                action.run();
                Thread.sleep(10);
            }
            return null;
        });
    }
}
