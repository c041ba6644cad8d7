package io.tidemark.reader;

import io.tidemark.api.proto.BatchRequest;
import io.tidemark.api.proto.FetchRequest;
import io.tidemark.api.proto.ReaderRequest;
import io.tidemark.query.batch.BatchScope;
import io.tidemark.query.batch.QueryBatch;
import java.util.List;

/** A batch of one query. */
record TestQuery(BatchScope scope, ReaderRequest.Builder request, int timeoutMs) {
    TestQuery withTimeoutMs(int newTimeoutMs) {
        return new TestQuery(scope, request, newTimeoutMs);
    }

    TestQuery withFetch(FetchRequest fetch) {
        return new TestQuery(scope, request.clone().setFetch(fetch), timeoutMs);
    }

    TestQuery withRequest(ReaderRequest.Builder newRequest) {
        return new TestQuery(scope, newRequest, timeoutMs);
    }

    BatchRequest toBatchRequest(long batchId) {
        return QueryBatch.encodeQueries(scope, List.of(request.build())).toRequest(batchId, timeoutMs);
    }
}
