package io.tidemark.broker;

import com.google.protobuf.ByteString;
import io.grpc.Server;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.tidemark.api.log.Mutation;
import io.tidemark.api.proto.Assignment;
import io.tidemark.api.proto.BatchRequest;
import io.tidemark.api.proto.BatchResponse;
import io.tidemark.api.proto.Candidates;
import io.tidemark.api.proto.CollectionLag;
import io.tidemark.api.proto.ExchangeRequest;
import io.tidemark.api.proto.ExchangeResponse;
import io.tidemark.api.proto.Hits;
import io.tidemark.api.proto.KeywordRequest;
import io.tidemark.api.proto.Lane;
import io.tidemark.api.proto.NodeInfo;
import io.tidemark.api.proto.PartitionProgress;
import io.tidemark.api.proto.ReaderProgress;
import io.tidemark.api.proto.ReaderRequest;
import io.tidemark.api.proto.ReaderResponse;
import io.tidemark.api.proto.ReaderServiceGrpc;
import io.tidemark.api.proto.SearchAfter;
import io.tidemark.api.proto.Statistics;
import io.tidemark.api.proto.StoredDocument;
import io.tidemark.api.proto.StoredDocuments;
import io.tidemark.query.batch.BatchScope;
import io.tidemark.query.batch.QueryBatch;
import io.tidemark.query.merge.RankDepth;
import io.tidemark.testsupport.FakeController;
import io.tidemark.testsupport.FakeLog;
import io.tidemark.text.Analyzer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BiFunction;
import java.util.function.ToDoubleFunction;

/**
 * A brute-force reader on a loopback port. A keyword score depends on the collection's statistics, so wrong statistics
 * change the answer. A vector score is the text's length, so ties are common.
 */
final class FakeReader extends ReaderServiceGrpc.ReaderServiceImplBase {
    static final Comparator<SearchAfter> RANKING = Comparator.comparingDouble(SearchAfter::getScore)
            .reversed()
            .thenComparing(SearchAfter::getId, ByteString.unsignedLexicographicalComparator());

    final Lane lane;
    final Queue<Query> requests = new ConcurrentLinkedQueue<>();
    final Queue<Long> cancelledCallIds = new ConcurrentLinkedQueue<>();
    /** Replaces a response; null means that none is sent. */
    volatile BiFunction<Query, ReaderResponse, ReaderResponse> interceptor = (request, response) -> response;
    /** A frozen reader keeps its connection and sends nothing, like a stopped process. */
    volatile boolean isFrozen;

    volatile boolean isLaneWarmingUp;
    volatile long maxAppliedTs = Long.MAX_VALUE;
    /** How far the reported progress is ahead of the view, which the broker shares. */
    volatile long progressOffsetMicros;

    volatile List<Integer> overloadedPartitions = List.of();
    volatile List<CollectionLag> collectionLags = List.of();

    private final String name;
    private final List<Integer> partitions;
    private final FakeController controller;
    private final FakeLog log;
    private final List<StreamObserver<ExchangeResponse>> streams = new CopyOnWriteArrayList<>();
    private final int port;
    private Server server;
    private long progressVersion;

    FakeReader(String name, Lane lane, List<Integer> partitions, FakeController controller, FakeLog log) {
        this.name = name;
        this.lane = lane;
        this.partitions = partitions;
        this.controller = controller;
        this.log = log;
        this.server = startServer(0);
        this.port = server.getPort();
        controller.addCutListener(cut -> sendProgress());
    }

    Assignment getAssignment() {
        return Assignment.newBuilder()
                .setNode(NodeInfo.newBuilder().setName(name).setAddress("127.0.0.1:" + port))
                .setRole(lane == Lane.KEYWORD ? "keyword-reader" : "vector-reader")
                .addAllPartitions(partitions)
                .build();
    }

    void stopServer() {
        server.shutdownNow();
        streams.clear();
    }

    void restartServer() throws InterruptedException {
        server.awaitTermination();
        server = startServer(port);
    }

    synchronized void sendProgress() {
        ExchangeResponse batch = ExchangeResponse.newBuilder()
                .setProgress(ReaderProgress.newBuilder()
                        .setVersion(++progressVersion)
                        .addAllOverloadedPartitions(overloadedPartitions)
                        .addAllCollectionLags(collectionLags)
                        .setIsLaneWarmingUp(isLaneWarmingUp)
                        .addPartitions(PartitionProgress.newBuilder()
                                .setLane(lane)
                                .addAllPartitions(partitions)
                                .setAppliedTs(Math.min(
                                        maxAppliedTs, controller.getLatestCut().getTs() + progressOffsetMicros))))
                .build();
        streams.forEach(stream -> sendBatch(stream, batch));
    }

    @Override
    public StreamObserver<ExchangeRequest> exchange(StreamObserver<ExchangeResponse> stream) {
        ((ServerCallStreamObserver<ExchangeResponse>) stream).setOnCancelHandler(() -> streams.remove(stream));
        streams.add(stream);
        sendProgress();
        return new StreamObserver<>() {
            @Override
            public void onNext(ExchangeRequest batch) {
                cancelledCallIds.addAll(batch.getCancelledBatchIdsList());
                batch.getBatchesList().forEach(request -> answerBatch(request, stream));
            }

            @Override
            public void onError(Throwable failure) {}

            @Override
            public void onCompleted() {}
        };
    }

    private Server startServer(int listenPort) {
        try {
            return NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), listenPort))
                    .addService(this)
                    .build()
                    .start();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private synchronized void sendBatch(StreamObserver<ExchangeResponse> stream, ExchangeResponse batch) {
        if (!isFrozen) {
            stream.onNext(batch);
        }
    }

    private void answerBatch(BatchRequest request, StreamObserver<ExchangeResponse> stream) {
        QueryBatch batch = QueryBatch.fromRequest(request);
        for (int index = 0; index < batch.queryCount(); index++) {
            Query query = new Query(batch.scope(), batch.decodeQueries().get(index));
            requests.add(query);
            ReaderResponse response = interceptor.apply(query, answerRequest(query.scope(), query.request()));
            if (response != null) {
                sendBatch(
                        stream,
                        ExchangeResponse.newBuilder()
                                .addResponses(BatchResponse.newBuilder()
                                        .setBatchId(request.getBatchId())
                                        .addQueryIndexes(index)
                                        .addResults(response))
                                .build());
            }
        }
    }

    private ReaderResponse answerRequest(BatchScope scope, ReaderRequest request) {
        double share = request.getPartitionCount() == 0
                ? 1
                : (double) scope.partitions().cardinality() / request.getPartitionCount();
        List<Mutation> documents = log.listLiveDocuments(
                scope.collectionId(),
                scope.snapshotTs(),
                scope.partitions().stream().boxed().filter(partitions::contains).toList());
        ReaderResponse.Builder response = ReaderResponse.newBuilder();
        if (request.hasStatistics()) {
            response.setStatistics(
                    computeStatistics(documents, request.getStatistics().getTermsList()));
        } else if (request.getKeyword().hasFloor()) {
            // These scores are not BM25, so the floor withholds every row and the broker repeats the round.
            response.setStatistics(
                            computeStatistics(documents, request.getKeyword().getTermsList()))
                    .setCandidates(Candidates.newBuilder()
                            .addFloors(Float.MAX_VALUE)
                            .build()
                            .toByteString());
        } else if (request.getKeyword().getReturnsStatistics() && share < 1) {
            response.setStatistics(
                    computeStatistics(documents, request.getKeyword().getTermsList()));
        } else if (request.hasKeyword()) {
            KeywordRequest keyword = request.getKeyword();
            Statistics statistics = keyword.hasStatistics()
                    ? keyword.getStatistics()
                    : computeStatistics(documents, keyword.getTermsList());
            response.setHits(rankDocuments(
                    documents,
                    document -> scoreKeywords(document, keyword.getTermsList(), statistics),
                    keyword.getHitCount(),
                    share,
                    keyword.hasAfter() ? keyword.getAfter() : null));
        } else if (request.hasVector()) {
            response.setHits(rankDocuments(
                    documents,
                    document -> document.operation().getText().size(),
                    request.getVector().getHitCount(),
                    share,
                    request.getVector().hasAfter() ? request.getVector().getAfter() : null));
        } else {
            StoredDocuments.Builder stored = response.getDocumentsBuilder();
            for (ByteString id : request.getFetch().getIdsList()) {
                if (stored.build().getSerializedSize() > request.getFetch().getMaxBytes()) {
                    stored.setUnreadIdCount(stored.getUnreadIdCount() + 1);
                    continue;
                }
                documents.stream()
                        .filter(document -> document.operation().getId().equals(id))
                        .forEach(document -> stored.addDocuments(StoredDocument.newBuilder()
                                .setId(id)
                                .setCommitTs(document.commitTs())
                                .setText(document.operation().getText())
                                .setContentBytes(
                                        request.getFetch().getMeasuresContent()
                                                ? document.operation().getText().size()
                                                : 0)
                                .setAttributes(document.operation().getAttributes())));
            }
        }
        return response.build();
    }

    private static boolean containsTerm(Mutation document, ByteString term) {
        return Analyzer.listDistinctTokens(document.operation().getText()).contains(term);
    }

    private static Statistics computeStatistics(List<Mutation> documents, List<ByteString> terms) {
        Statistics.Builder statistics = Statistics.newBuilder().setDocumentCount(documents.size());
        terms.forEach(term -> statistics.addDocumentFrequencies(documents.stream()
                .filter(document -> containsTerm(document, term))
                .count()));
        return statistics.build();
    }

    private static double scoreKeywords(Mutation document, List<ByteString> terms, Statistics statistics) {
        double score = 0;
        for (int i = 0; i < terms.size(); i++) {
            if (containsTerm(document, terms.get(i))) {
                score += (double) statistics.getDocumentCount() / statistics.getDocumentFrequencies(i);
            }
        }
        return score;
    }

    private static Hits rankDocuments(
            List<Mutation> documents,
            ToDoubleFunction<Mutation> scorer,
            int hitCount,
            double share,
            SearchAfter after) {
        Hits.Builder hits = Hits.newBuilder().setLimit(hitCount).setPartitionShare((float) share);
        int depth = RankDepth.computeDepth(hitCount, share);
        documents.stream()
                .map(document -> new Candidate(
                        SearchAfter.newBuilder()
                                .setScore((float) scorer.applyAsDouble(document))
                                .setId(document.operation().getId())
                                .build(),
                        document.commitTs()))
                .filter(candidate -> candidate.key().getScore() > 0
                        && (after == null || RANKING.compare(candidate.key(), after) > 0))
                .sorted(Comparator.comparing(Candidate::key, RANKING))
                .limit(depth)
                .forEach(candidate -> hits.addIds(candidate.key().getId())
                        .addScores(candidate.key().getScore())
                        .addCommitTimestamps(candidate.commitTs()));
        return hits.setIsTruncated(hits.getIdsCount() == depth).build();
    }

    record Query(BatchScope scope, ReaderRequest request) {
        int getFirstPartition() {
            return scope.partitions().nextSetBit(0);
        }

        /** Returns the request's kind, or PROBE or CANDIDATES. */
        String getPhase() {
            if (request.getIsProbe()) {
                return "PROBE";
            }
            return request.getKeyword().hasFloor()
                    ? "CANDIDATES"
                    : request.getKindCase().name();
        }
    }

    private record Candidate(SearchAfter key, long commitTs) {}
}
