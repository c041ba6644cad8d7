package io.tidemark.reader;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tidemark.api.cluster.Role;
import io.tidemark.api.log.Mutation;
import io.tidemark.api.proto.Filter;
import io.tidemark.api.proto.Hits;
import io.tidemark.api.proto.Lane;
import io.tidemark.api.proto.Operation;
import io.tidemark.api.proto.PartitionManifest;
import io.tidemark.api.proto.ReaderRequest;
import io.tidemark.api.proto.ReaderResponse;
import io.tidemark.api.proto.VectorRequest;
import io.tidemark.index.partition.PartitionIndex;
import io.tidemark.index.partition.PartitionOptions;
import io.tidemark.index.segment.Retention;
import io.tidemark.index.work.TaskRunner;
import io.tidemark.query.Deadline;
import io.tidemark.query.batch.BatchScope;
import io.tidemark.reader.rpc.Call;
import io.tidemark.reader.rpc.ResponseSink;
import io.tidemark.text.Embedding;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class CallExecutorTest {
    private static final ReaderLane LANE = ReaderLane.fromRoles(Set.of(Role.VECTOR_READER));
    private static final int ROW_COUNT = 300;
    private static final BatchScope SCOPE = new BatchScope(Lane.VECTOR, 1, ROW_COUNT, BitSet.valueOf(new long[] {1}));

    @Test
    void returnsAPartitionsShareOfVectorHits(@TempDir Path directory) throws IOException {

        List<ReaderResponse> responses = new ArrayList<>();
        try (PartitionIndex index = openIndex(directory, LANE, 1000)) {
            index.applyMutations(
                    IntStream.rangeClosed(1, ROW_COUNT)
                            .mapToObj(CallExecutorTest::createUpsert)
                            .toList(),
                    ROW_COUNT);
            new CallExecutor(LANE, _ -> index, _ -> false)
                    .executeCalls(List.of(createCall(200, responses), createCall(0, responses)), TaskRunner.SERIAL);
        }

        Hits shallow = responses.getFirst().getHits();
        Hits full = responses.getLast().getHits();
        assertThat(full.getIdsCount()).isEqualTo(100);
        assertThat(shallow.getIdsList()).isEqualTo(full.getIdsList().subList(0, 6));
        assertThat(shallow.getIsTruncated()).isTrue();
        assertThat(shallow.getLimit()).isEqualTo(100);
    }

    @ParameterizedTest
    @EnumSource(names = {"KEYWORD_READER", "VECTOR_READER"})
    void filterEndsOnceItsCallIsAbandoned(Role role, @TempDir Path directory) throws IOException {
        Filter.Builder filter = Filter.newBuilder();
        for (int field = 0; field < 10_000; field++) {
            filter.getOrBuilder().addFiltersBuilder().getRangeBuilder().setField("f" + field);
        }
        ReaderRequest.Builder request = createCall(0, List.of()).getRequest().toBuilder();
        if (role == Role.VECTOR_READER) {
            request.getVectorBuilder().setFilter(filter);
        } else {
            request.getKeywordBuilder()
                    .setHitCount(10)
                    .setFilter(filter)
                    .setReturnsStatistics(true)
                    .addTerms(ByteString.copyFromUtf8("refund"));
        }
        List<Mutation> upserts = IntStream.rangeClosed(1, ROW_COUNT)
                .mapToObj(CallExecutorTest::createUpsert)
                .toList();

        assertThat(executeAbandonedCall(directory, role, upserts, request.build()))
                .contains("while it examined documents");
    }

    @Test
    void scanOfDeletedKeysEndsOnceItsCallIsAbandoned(@TempDir Path directory) throws IOException {
        List<Mutation> mutations = new ArrayList<>(List.of(createUpsert(1)));
        for (int id = 0; id < 70_000; id++) {
            mutations.add(new Mutation(
                    2,
                    SCOPE.collectionId(),
                    Operation.newBuilder()
                            .setId(ByteString.copyFromUtf8("d" + id))
                            .setIsDelete(true)
                            .build()));
        }
        ReaderRequest.Builder request = ReaderRequest.newBuilder();
        request.getScanBuilder().setMaxDocumentCount(1);

        assertThat(executeAbandonedCall(directory, Role.KEYWORD_READER, mutations, request.build()))
                .contains("while it examined documents");
    }

    private static String executeAbandonedCall(
            Path directory, Role role, List<Mutation> mutations, ReaderRequest request) throws IOException {
        ReaderLane lane = ReaderLane.fromRoles(Set.of(role));
        List<ReaderResponse> responses = new ArrayList<>();
        ResponseSink sink = new ResponseSink() {
            @Override
            public void addResponse(ReaderResponse response) {
                responses.add(response);
            }

            @Override
            public boolean isCancelled() {
                return true;
            }
        };
        try (PartitionIndex index = openIndex(directory, lane, 1 << 30)) {
            index.applyMutations(mutations, ROW_COUNT);
            new CallExecutor(lane, _ -> index, _ -> false)
                    .executeCalls(
                            List.of(new Call(SCOPE, request, Deadline.startNow(Integer.MAX_VALUE), sink)),
                            TaskRunner.SERIAL);
        }
        return responses.toString();
    }

    private static PartitionIndex openIndex(Path directory, ReaderLane lane, int headLimit) throws IOException {
        PartitionIndex index = new PartitionIndex(
                directory,
                directory.resolve("runs"),
                new PartitionOptions(
                        lane.components(), () -> Retention.KEEP_ALL, Runnable::run, Runnable::run, headLimit));
        index.installManifest(PartitionManifest.getDefaultInstance());
        return index;
    }

    private static Mutation createUpsert(int commitTs) {
        return new Mutation(
                commitTs,
                SCOPE.collectionId(),
                Operation.newBuilder()
                        .setId(ByteString.copyFromUtf8("t-" + commitTs))
                        .setText(ByteString.copyFromUtf8("refund w" + commitTs))
                        .build());
    }

    /** @param partitionCount of the collection, or 0 for the full depth */
    private static Call createCall(int partitionCount, List<ReaderResponse> responses) {
        ReaderRequest request = ReaderRequest.newBuilder()
                .setPartitionCount(partitionCount)
                .setVector(VectorRequest.newBuilder()
                        .setVector(ByteString.copyFrom(Embedding.embedText(ByteString.copyFromUtf8("refund"))))
                        .setHitCount(100)
                        .setCollectionPartitionCount(200)
                        .setExact(true))
                .build();
        return new Call(SCOPE, request, Deadline.startNow(Integer.MAX_VALUE), responses::add);
    }
}
