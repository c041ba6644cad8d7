package io.tidemark.reader;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tidemark.api.cluster.Role;
import io.tidemark.api.proto.FetchRequest;
import io.tidemark.api.proto.Hits;
import io.tidemark.api.proto.KeywordRequest;
import io.tidemark.api.proto.Lane;
import io.tidemark.api.proto.ReaderRequest;
import io.tidemark.api.proto.ReaderResponse;
import io.tidemark.api.proto.StatisticsRequest;
import io.tidemark.api.proto.StoredDocument;
import io.tidemark.api.proto.VectorRequest;
import io.tidemark.indexer.Indexer;
import io.tidemark.indexer.fake.FakeCluster;
import io.tidemark.node.NodeContext;
import io.tidemark.query.batch.BatchScope;
import io.tidemark.text.Embedding;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Runs real readers and a real indexer on a fake controller and log, and checks answers through the RPC service. */
abstract class ReaderFixture {
    private static final ByteString TERM = ByteString.copyFromUtf8("w1");

    @TempDir
    Path directory;

    FakeCluster cluster;
    NodeContext lastContext;

    private final Deque<AutoCloseable> resources = new ArrayDeque<>();

    @BeforeEach
    void createCluster() throws IOException {
        cluster = new FakeCluster(directory, 3);
    }

    @AfterEach
    void stopNodes() throws Exception {
        while (!resources.isEmpty()) {
            resources.pop().close();
        }
    }

    private NodeContext startNode(Role role) throws IOException {
        lastContext = new NodeContext(cluster.createConfig(role.getWireName(), role));
        resources.push(lastContext);
        return lastContext;
    }

    void assignPartitions(Role role, List<Integer> partitions) {
        cluster.controller.assignPartitions(role, role.getWireName(), partitions);
    }

    void startIndexer() throws IOException {
        assignPartitions(Role.INDEXER, cluster.listPartitions());
        resources.push(Indexer.start(startNode(Role.INDEXER), cluster.controller, cluster.log, cluster.store));
    }

    ReaderConnection startReader(Role role) throws Exception {
        return startReader(role, cluster.listPartitions());
    }

    ReaderConnection startReader(Role role, List<Integer> partitions) throws Exception {
        ReaderConnection connection = startLoadingReader(role, partitions);
        connection.waitUntilApplied(partitions, cluster.log.getLatestTs());
        return connection;
    }

    ReaderConnection startLoadingReader(Role role, List<Integer> partitions) throws Exception {
        assignPartitions(role, partitions);
        NodeContext context = startNode(role);
        resources.push(ReaderServer.start(context, cluster.controller, cluster.log, cluster.store, 0));
        return new ReaderConnection(context.getChannel(context.getConfig().getAddress()), true);
    }

    TestQuery createRequest(long snapshotTs) {
        BitSet partitions = new BitSet();
        cluster.listPartitions().forEach(partitions::set);
        return new TestQuery(
                new BatchScope(Lane.KEYWORD, FakeCluster.COLLECTION_ID, snapshotTs, partitions),
                ReaderRequest.newBuilder(),
                30_000);
    }

    TestQuery createCountRequest(long snapshotTs) {
        return createRequest(snapshotTs)
                .withRequest(ReaderRequest.newBuilder().setStatistics(StatisticsRequest.getDefaultInstance()));
    }

    TestQuery createVectorRequest(long snapshotTs) {
        return createRequest(snapshotTs)
                .withRequest(ReaderRequest.newBuilder()
                        .setVector(VectorRequest.newBuilder()
                                .setVector(ByteString.copyFrom(Embedding.embedText(TERM)))
                                .setHitCount(FakeCluster.DOCUMENT_COUNT)
                                .setExact(true)
                                .setCollectionPartitionCount(
                                        cluster.listPartitions().size())));
    }

    void verifyKeywordLane(ReaderConnection reader, long snapshotTs) {
        List<StoredDocument> expected = cluster.listDocuments(snapshotTs);
        FetchRequest.Builder fetch = FetchRequest.newBuilder();
        for (int document = 0; document < FakeCluster.DOCUMENT_COUNT; document++) {
            fetch.addIds(FakeCluster.getId(document)).addPartitions(cluster.getPartition(document));
        }
        KeywordRequest.Builder keyword =
                KeywordRequest.newBuilder().addTerms(TERM).setHitCount(FakeCluster.DOCUMENT_COUNT);
        var count = reader.sendRequest(createCountRequest(snapshotTs));
        var documents = reader.sendRequest(createRequest(snapshotTs).withFetch(fetch.build()));
        var hits = reader.sendRequest(
                createRequest(snapshotTs).withRequest(ReaderRequest.newBuilder().setKeyword(keyword)));
        verifyHits(
                hits.join(),
                expected.stream()
                        .filter(document -> document.getText().toStringUtf8().contains(" w1 "))
                        .toList());
        assertThat(count.join().getStatistics().getDocumentCount()).isEqualTo(expected.size());
        assertThat(documents.join().getDocuments().getDocumentsList()).isEqualTo(expected);
    }

    static void verifyHits(ReaderResponse response, List<StoredDocument> expected) {
        assertThat(response.getFailure().getMessage()).isEmpty();
        Hits hits = response.getHits();
        assertThat(IntStream.range(0, hits.getIdsCount())
                        .mapToObj(index -> hits.getIds(index).toStringUtf8() + "@" + hits.getCommitTimestamps(index)))
                .containsExactlyInAnyOrderElementsOf(expected.stream()
                        .map(document -> document.getId().toStringUtf8() + "@" + document.getCommitTs())
                        .toList());
    }
}
