package io.tidemark.reader;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tidemark.api.cluster.Role;
import io.tidemark.api.proto.Attributes;
import io.tidemark.api.proto.Failure;
import io.tidemark.api.proto.FetchRequest;
import io.tidemark.api.proto.Operation;
import io.tidemark.api.proto.ReaderResponse;
import io.tidemark.api.proto.StoredDocument;
import io.tidemark.api.proto.WriteRecord;
import io.tidemark.indexer.fake.FakeCluster;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReaderServingTest extends ReaderFixture {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void bothLanesServeEverySnapshotAcrossFlushesAndMerges(boolean isWorkloadConditional) throws Exception {
        cluster.isWorkloadConditional = isWorkloadConditional;
        startIndexer();
        ReaderConnection keywordReader = startReader(Role.KEYWORD_READER);
        ReaderConnection vectorReader = startReader(Role.VECTOR_READER);
        Random random = new Random(2);
        for (int round = 0; round < 40; round++) {
            cluster.controller.isIndexingPaused = round >= 20 && round < 30;
            long latestTs = cluster.writeRecords(cluster.controller.isIndexingPaused ? 600 : 50);
            cluster.controller.gcHorizonTs = latestTs / 4;
            for (long snapshotTs : List.of(latestTs, random.nextLong(latestTs / 4, latestTs))) {
                var vectorHits = vectorReader.sendRequest(createVectorRequest(snapshotTs));
                verifyKeywordLane(keywordReader, snapshotTs);
                verifyHits(vectorHits.join(), cluster.listDocuments(snapshotTs));
            }
            if (round % 5 == 4 && !cluster.controller.isIndexingPaused) {
                cluster.waitUntilFlushed();
            }
        }
    }

    @Test
    void waitsForASnapshotUntilTheTimeout() throws Exception {
        ReaderConnection reader = startReader(Role.KEYWORD_READER);
        long appliedTs = cluster.log.getLatestTs();
        cluster.log.isDeliveryPaused = true;
        long snapshotTs = cluster.writeRecords(20);
        var waiting = reader.sendRequest(createCountRequest(snapshotTs));
        var cancelled = reader.sendRequest(createCountRequest(snapshotTs));
        reader.cancelLastCall();
        Failure failure = reader.sendRequest(createCountRequest(snapshotTs).withTimeoutMs(10))
                .join()
                .getFailure();
        assertThat(failure.getCode()).isEqualTo("unavailable");
        assertThat(failure.getMessage()).endsWith("partition 0 has applied only " + appliedTs);

        cluster.log.isDeliveryPaused = false;
        assertThat(waiting.join().getStatistics().getDocumentCount())
                .isEqualTo(cluster.listDocuments(snapshotTs).size());
        verifyKeywordLane(reader, snapshotTs);
        assertThat(cancelled).isNotDone();
    }

    @Test
    void aRefusedCallDoesNotAffectItsBatch() throws Exception {
        long snapshotTs = cluster.writeRecords(100);
        ReaderConnection reader = startReader(Role.VECTOR_READER);
        cluster.controller.gcHorizonTs = snapshotTs;
        var expired = reader.sendRequest(createVectorRequest(snapshotTs - 1));
        var otherLane = reader.sendRequest(createCountRequest(snapshotTs));
        var valid = reader.sendRequest(createVectorRequest(snapshotTs));
        assertThat(expired.join().getFailure().getCode()).isEqualTo("snapshot_expired");
        assertThat(otherLane.join().getFailure().getCode()).isEqualTo("invalid_request");
        verifyHits(valid.join(), cluster.listDocuments(snapshotTs));
    }

    @Test
    void refusesADroppedCollectionEvenAtASnapshotBeforeTheDrop() throws Exception {
        long snapshotTs = cluster.writeRecords(100);
        ReaderConnection reader = startReader(Role.KEYWORD_READER);
        cluster.controller.markCollectionDropped(FakeCluster.COLLECTION_ID);
        assertThat(reader.sendRequest(createCountRequest(snapshotTs))
                        .join()
                        .getFailure()
                        .getCode())
                .isEqualTo("collection_not_found");
    }

    @Test
    void stopsAFetchAtMaxBytes() throws Exception {
        WriteRecord.Builder record = WriteRecord.newBuilder().setCollectionId(FakeCluster.COLLECTION_ID);
        FetchRequest.Builder fetch = FetchRequest.newBuilder().setMaxBytes(1500);
        for (int i = 0; i < 5; i++) {
            record.addOperationsBuilder()
                    .setId(FakeCluster.getId(i))
                    .setText(ByteString.copyFromUtf8("x ".repeat(500)));
            fetch.addIds(FakeCluster.getId(i)).addPartitions(0);
        }
        long snapshotTs = cluster.log.commitRecord(record.build());

        ReaderResponse response = startReader(Role.KEYWORD_READER)
                .sendRequest(createRequest(snapshotTs).withFetch(fetch.build()))
                .join();

        assertThat(response.getDocuments().getDocumentsCount()).isEqualTo(2);
        assertThat(response.getDocuments().getUnreadIdCount()).isEqualTo(3);
    }

    @Test
    void fetchOmitsUnselectedAttributesAndCountsThemTowardsMaxBytes() throws Exception {
        Attributes.Builder attributes = Attributes.newBuilder();
        attributes.addEntriesBuilder().setName("status").getValueBuilder().setStringValue("open");
        ByteString expected = attributes.build().toByteString();
        attributes.addEntriesBuilder().setName("notes").getValueBuilder().setStringValue("x".repeat(1000));
        WriteRecord.Builder record = WriteRecord.newBuilder().setCollectionId(FakeCluster.COLLECTION_ID);
        FetchRequest.Builder fetch = FetchRequest.newBuilder()
                .setMaxBytes(1500)
                .setSelectsAttributes(true)
                .addAttributeNames("status");
        for (int i = 0; i < 5; i++) {
            record.addOperationsBuilder()
                    .setId(FakeCluster.getId(i))
                    .setAttributes(attributes.build().toByteString());
            fetch.addIds(FakeCluster.getId(i)).addPartitions(0);
        }
        long snapshotTs = cluster.log.commitRecord(record.build());

        ReaderResponse response = startReader(Role.KEYWORD_READER)
                .sendRequest(createRequest(snapshotTs).withFetch(fetch.build()))
                .join();

        assertThat(response.getDocuments().getDocumentsList())
                .map(StoredDocument::getAttributes)
                .containsExactly(expected, expected);
    }

    @Test
    void stopsAnsweringABrokerThatDoesNotRead() throws Exception {
        ByteString id = FakeCluster.getId(0);
        long snapshotTs = cluster.log.commitRecord(WriteRecord.newBuilder()
                .setCollectionId(FakeCluster.COLLECTION_ID)
                .addOperations(Operation.newBuilder().setId(id).setText(ByteString.copyFromUtf8("x ".repeat(500_000))))
                .build());
        ReaderConnection activeBroker = startReader(Role.KEYWORD_READER);
        ReaderConnection pausedBroker = new ReaderConnection(
                lastContext.getChannel(lastContext.getConfig().getAddress()), false);
        FetchRequest fetch =
                FetchRequest.newBuilder().addIds(id).addPartitions(0).build();
        List<CompletableFuture<ReaderResponse>> responses = new ArrayList<>();
        for (int i = 0; i < 64; i++) {
            responses.add(pausedBroker.sendRequest(createRequest(snapshotTs).withFetch(fetch)));
            assertThat(activeBroker
                            .sendRequest(createRequest(snapshotTs).withFetch(fetch))
                            .join()
                            .hasDocuments())
                    .isTrue();
        }

        pausedBroker.startReading();
        assertThat(responses.stream()
                        .map(response -> response.join().getFailure().getCode()))
                .containsOnly("", "overloaded");
        assertThat(pausedBroker
                        .sendRequest(createRequest(snapshotTs).withFetch(fetch))
                        .join()
                        .hasDocuments())
                .isTrue();
    }

    @Test
    void floodOfOnePartitionLosesNoWrite() throws Exception {
        ReaderConnection reader = startReader(Role.KEYWORD_READER);
        WriteRecord.Builder flood = WriteRecord.newBuilder().setCollectionId(FakeCluster.COLLECTION_ID);
        for (int i = 0; i < 600; i++) {
            flood.addOperationsBuilder()
                    .setPartition(1)
                    .setId(FakeCluster.getId(FakeCluster.DOCUMENT_COUNT + i))
                    .setIsDelete(true);
        }

        for (int batch = 0; batch < 5; batch++) {
            cluster.log.commitRecord(flood.build());
            reader.waitUntilApplied(cluster.listPartitions(), cluster.writeRecords(5));
        }

        cluster.log.commitRecord(flood.build());
        verifyKeywordLane(reader, cluster.writeRecords(50));
    }

    @Test
    void warmUpCallsSucceedAndLeaveNoFiles() throws Exception {
        for (Role role : List.of(Role.KEYWORD_READER, Role.VECTOR_READER)) {
            Path runDirectory = directory.resolve("warm-up-" + role);
            new LaneWarmUp(ReaderLane.fromRoles(Set.of(role))).run(runDirectory, LaneWarmUp.ROUND_COUNT);
            assertThat(runDirectory)
                    .as("the directory that the first seal creates")
                    .exists();
        }
        assertThat(FakeCluster.listFiles(directory)).isEmpty();
    }
}
