package io.tidemark.reader;

import com.google.protobuf.ByteString;
import io.tidemark.api.Limits;
import io.tidemark.api.log.Mutation;
import io.tidemark.api.proto.AnalyzerKind;
import io.tidemark.api.proto.Attribute;
import io.tidemark.api.proto.Attributes;
import io.tidemark.api.proto.FetchRequest;
import io.tidemark.api.proto.Filter;
import io.tidemark.api.proto.KeywordRequest;
import io.tidemark.api.proto.Lane;
import io.tidemark.api.proto.Operation;
import io.tidemark.api.proto.ReaderRequest;
import io.tidemark.api.proto.ReaderResponse;
import io.tidemark.api.proto.Value;
import io.tidemark.api.proto.VectorRequest;
import io.tidemark.index.partition.PartitionIndex;
import io.tidemark.index.partition.PartitionOptions;
import io.tidemark.index.segment.Retention;
import io.tidemark.index.work.TaskRunner;
import io.tidemark.query.Deadline;
import io.tidemark.query.batch.BatchScope;
import io.tidemark.reader.rpc.Call;
import io.tidemark.reader.rpc.ResponseSink;
import io.tidemark.text.Analyzer;
import io.tidemark.text.Embedding;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Random;

/**
 * Writes to and queries a synthetic partition, so that the first real call does not wait for the lane's classes. Only
 * real data makes the JIT compile the right code; see {@code journal/warm-start.md}.
 */
final class LaneWarmUp implements ResponseSink {
    static final int ROUND_COUNT = 128;

    /** Small, so that the rounds seal heads, merge runs and search both. */
    private static final int HEAD_OPERATION_LIMIT = 128;

    private static final long COLLECTION_ID = 1;
    private static final long CLIENT_VECTOR_COLLECTION_ID = 2;
    private static final int CLIENT_VECTOR_DIMENSION_COUNT = 128;
    /** In the vector lane, one of this many mutations and calls uses a client vector. */
    private static final int CLIENT_VECTOR_INTERVAL = 8;

    private static final int DOCUMENT_COUNT = 8192;
    private static final int VOCABULARY_SIZE = 20_000;
    private static final int MUTATIONS_PER_ROUND = 8;
    private static final int CALLS_PER_ROUND = 8;
    private static final int ATTRIBUTE_VALUE_COUNT = 8;
    /** A partition of a collection this large is searched approximately, which runs the code scan. */
    private static final int LARGE_PARTITION_COUNT = 1000;

    private static final String ATTRIBUTE_NAME = "group";
    private static final String INTEGER_ATTRIBUTE_NAME = "rank";

    private final ReaderLane lane;
    private final Random random = new Random(1);
    private long commitTs;

    LaneWarmUp(ReaderLane lane) {
        this.lane = lane;
    }

    /** The work is fixed. Class loading would use up a time limit before the first head is sealed. */
    void run(Path directory, int roundCount) throws IOException {
        PartitionOptions options = new PartitionOptions(
                lane.components(), () -> Retention.KEEP_ALL, Runnable::run, Runnable::run, HEAD_OPERATION_LIMIT);
        try (PartitionIndex index = new PartitionIndex(directory, directory, options)) {
            CallExecutor executor = new CallExecutor(lane, _ -> index, _ -> false);
            for (int round = 0; round < roundCount; round++) {
                List<Mutation> mutations = new ArrayList<>();
                for (int i = 0; i < MUTATIONS_PER_ROUND; i++) {
                    mutations.add(createMutation());
                }
                index.applyMutations(mutations, commitTs);
                List<Call> calls = new ArrayList<>();
                for (int i = random.nextInt(CALLS_PER_ROUND); i >= 0; i--) {
                    BatchScope scope = createScope();
                    calls.add(new Call(scope, createRequest(scope), Deadline.startNow(Limits.MAX_TIMEOUT_MS), this));
                }
                executor.executeCalls(calls, TaskRunner.SERIAL);
            }
        }
    }

    private Mutation createMutation() {
        Operation.Builder operation = Operation.newBuilder().setId(createId());
        if (random.nextInt(16) == 0) {
            operation.setIsDelete(true);
        } else {
            Attribute.Builder attribute =
                    Attribute.newBuilder().setName(ATTRIBUTE_NAME).setValue(createValue());
            operation
                    .setText(createText(60))
                    .setAnalyzer(AnalyzerKind.MULTILINGUAL)
                    .setAttributes(Attributes.newBuilder()
                            .addEntries(attribute)
                            .addEntries(Attribute.newBuilder()
                                    .setName(INTEGER_ATTRIBUTE_NAME)
                                    .setValue(Value.newBuilder().setIntegerValue(random.nextInt(DOCUMENT_COUNT))))
                            .build()
                            .toByteString());
        }
        if (!operation.getIsDelete() && usesClientVector()) {
            operation.setVector(createClientVector()).setVectorDimensionCount(CLIENT_VECTOR_DIMENSION_COUNT);
            return new Mutation(++commitTs, CLIENT_VECTOR_COLLECTION_ID, operation.build());
        }
        return new Mutation(++commitTs, COLLECTION_ID, operation.build());
    }

    private BatchScope createScope() {
        return new BatchScope(
                lane.lane(),
                usesClientVector() ? CLIENT_VECTOR_COLLECTION_ID : COLLECTION_ID,
                commitTs - random.nextInt(MUTATIONS_PER_ROUND),
                BitSet.valueOf(new long[] {1}));
    }

    private ReaderRequest createRequest(BatchScope scope) {
        ReaderRequest.Builder request = ReaderRequest.newBuilder();
        boolean isFiltered = random.nextInt(4) == 0;
        Filter filter = createFilter();
        if (isFiltered) {
            request.addFieldProbesBuilder().setField(ATTRIBUTE_NAME);
        }
        ByteString text = createText(8);
        int hitCount = random.nextBoolean() ? 10 : 100;
        if (lane.lane() == Lane.VECTOR) {
            VectorRequest.Builder vector = VectorRequest.newBuilder()
                    .setVector(ByteString.copyFrom(Embedding.embedText(text)))
                    .setHitCount(hitCount)
                    .setCollectionPartitionCount(random.nextBoolean() ? 1 : LARGE_PARTITION_COUNT);
            if (scope.collectionId() == CLIENT_VECTOR_COLLECTION_ID) {
                vector.clearVector().setFloatVector(createClientVector());
            }
            request.setVector(isFiltered ? vector.setFilter(filter) : vector);
        } else if (random.nextInt(4) > 0) {
            KeywordRequest.Builder keyword = KeywordRequest.newBuilder()
                    .addAllTerms(Analyzer.listDistinctTokens(text))
                    .setReturnsStatistics(true)
                    .setHitCount(hitCount);
            request.setKeyword(isFiltered ? keyword.setFilter(filter) : keyword);
        } else {
            request.setFetch(FetchRequest.newBuilder().addIds(createId()).addPartitions(0));
        }
        return request.build();
    }

    private Filter createFilter() {
        Filter.Builder filter = Filter.newBuilder();
        switch (random.nextInt(8)) {
            case 0 -> filter.getAndBuilder().addFilters(createFilter()).addFilters(createFilter());
            case 1 -> filter.getOrBuilder().addFilters(createFilter()).addFilters(createFilter());
            case 2 -> filter.setNot(createFilter());
            case 3, 4 ->
                filter.getRangeBuilder().setField(INTEGER_ATTRIBUTE_NAME).setMaximum(random.nextInt(DOCUMENT_COUNT));
            default -> filter.getInBuilder().setField(ATTRIBUTE_NAME).addValues(createValue());
        }
        return filter.build();
    }

    private boolean usesClientVector() {
        return lane.lane() == Lane.VECTOR && random.nextInt(CLIENT_VECTOR_INTERVAL) == 0;
    }

    private ByteString createClientVector() {
        ByteBuffer components =
                ByteBuffer.allocate(CLIENT_VECTOR_DIMENSION_COUNT * Float.BYTES).order(ByteOrder.LITTLE_ENDIAN);
        while (components.hasRemaining()) {
            components.putFloat(random.nextFloat(-1, 1));
        }
        return ByteString.copyFrom(components.flip());
    }

    private ByteString createId() {
        return ByteString.copyFromUtf8("document-" + random.nextInt(DOCUMENT_COUNT));
    }

    private Value createValue() {
        return Value.newBuilder()
                .setStringValue("value-" + random.nextInt(ATTRIBUTE_VALUE_COUNT))
                .build();
    }

    /** Word frequencies follow Zipf's law, so that both dense and sparse postings occur. */
    private ByteString createText(int maxWordCount) {
        StringBuilder text = new StringBuilder();
        for (int i = random.nextInt(maxWordCount); i >= 0; i--) {
            text.append('w')
                    .append((int) Math.pow(VOCABULARY_SIZE, random.nextDouble()))
                    .append(' ');
        }
        return ByteString.copyFromUtf8(text.toString());
    }

    @Override
    public void addResponse(ReaderResponse response) {
        if (response.hasFailure()) {
            throw new IllegalStateException(
                    "A warm-up call failed: " + response.getFailure().getMessage());
        }
    }
}
