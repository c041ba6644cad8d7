package io.tidemark.reader;

import static io.tidemark.indexer.fake.FakeCluster.AWAIT;
import static io.tidemark.indexer.fake.FakeCluster.COLLECTION_ID;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tidemark.api.cluster.Role;
import io.tidemark.api.log.Mutation;
import io.tidemark.api.proto.Collection;
import io.tidemark.api.proto.CollectionLag;
import io.tidemark.api.proto.FetchRequest;
import io.tidemark.api.proto.Operation;
import io.tidemark.api.proto.PartitionManifest;
import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.api.proto.StoredDocument;
import io.tidemark.api.proto.WriteRecord;
import io.tidemark.index.segment.Retention;
import io.tidemark.index.segment.SegmentWriter;
import io.tidemark.indexer.fake.FakeCluster;
import io.tidemark.indexer.store.SegmentCache;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LoadedSegmentTest extends ReaderFixture {
    @Test
    void replicaNeitherServesNorChangesACollectionBeforeItHasTheLoadedSegment() throws Exception {
        ReaderConnection reader = startReader(Role.KEYWORD_READER);
        cluster.store.isDownloadFailing = true;
        long loadedTs = attachSegment(createUpsert(0, "loaded").setVersion(7), createUpsert(3, "loaded"));
        reader.waitUntilApplied(cluster.listPartitions(), loadedTs);

        AWAIT.untilAsserted(() -> assertThat(reader.getProgress().getCollectionLagsList())
                .containsExactly(CollectionLag.newBuilder()
                        .setCollectionId(COLLECTION_ID)
                        .setAppliedTs(loadedTs - 1)
                        .build()));
        assertThat(cluster.controller.buildReport().getInstalledLoadTimestampsList())
                .containsExactly(loadedTs - 1);
        var earlyCount = reader.sendRequest(createCountRequest(loadedTs));
        cluster.log.commitRecord(WriteRecord.newBuilder()
                .setCollectionId(COLLECTION_ID)
                .addOperations(createUpsert(0, "older").setVersion(3))
                .addOperations(
                        Operation.newBuilder().setId(FakeCluster.getId(3)).setIsPatch(true))
                .build());
        long commitTs = cluster.log.getLatestTs();
        AWAIT.until(() -> cluster.controller.buildReport().getProgressList().stream()
                .anyMatch(progress -> progress.getAppliedTs() >= commitTs));

        cluster.store.isDownloadFailing = false;
        reader.waitUntilApplied(cluster.listPartitions(), commitTs);
        assertThat(earlyCount.join())
                .matches(response ->
                        response.hasFailure() || response.getStatistics().getDocumentCount() == 2);
        FetchRequest fetch = FetchRequest.newBuilder()
                .addIds(FakeCluster.getId(0))
                .addPartitions(0)
                .addIds(FakeCluster.getId(3))
                .addPartitions(0)
                .build();
        assertThat(reader.sendRequest(createRequest(commitTs).withFetch(fetch))
                        .join()
                        .getDocuments()
                        .getDocumentsList())
                .extracting(StoredDocument::getCommitTs)
                .containsExactly(1L, commitTs);
    }

    private static Operation.Builder createUpsert(int document, String text) {
        return Operation.newBuilder().setId(FakeCluster.getId(document)).setText(ByteString.copyFromUtf8(text));
    }

    /** Loads rows with commit_ts 1 into partition 0, and returns {@code loaded_ts}. */
    private long attachSegment(Operation.Builder... upserts) throws IOException {
        List<Mutation> mutations = Stream.of(upserts)
                .map(upsert -> new Mutation(1, COLLECTION_ID, upsert.build()))
                .toList();
        SegmentInfo segment = new SegmentWriter(directory.resolve("store"), SegmentCache.COMPONENTS)
                .flushMutations("a1-p0-1", mutations, 0, 1, Retention.KEEP_ALL)
                .getFirst();
        long loadedTs = cluster.log.getLatestTs() + 1;
        cluster.controller.putCollection(Collection.newBuilder()
                .setId(COLLECTION_ID)
                .setName("loaded")
                .setPartitionCount(3)
                .setLoadedTs(loadedTs)
                .build());
        for (int partition : cluster.listPartitions()) {
            cluster.controller.setManifest(PartitionManifest.newBuilder()
                    .setPartition(partition)
                    .setVersion(1)
                    .setLoadTs(loadedTs)
                    .addAllSegments(
                            partition == 0
                                    ? List.of(
                                            segment.toBuilder().setThroughTs(0).build())
                                    : List.of()));
        }
        cluster.log.commitRecord(WriteRecord.newBuilder()
                .setCollectionId(COLLECTION_ID + 1)
                .addOperations(createUpsert(0, "other"))
                .build());
        return loadedTs;
    }
}
