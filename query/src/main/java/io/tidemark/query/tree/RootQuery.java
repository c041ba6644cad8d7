package io.tidemark.query.tree;

import io.tidemark.api.proto.ReaderRequest;
import io.tidemark.api.proto.ReaderResponse;
import io.tidemark.query.Deadline;
import io.tidemark.query.batch.BatchScope;
import java.util.List;
import java.util.function.Consumer;

/**
 * One query of a read.
 *
 * @param reservation released by the caller, once it has discarded the results or reserved other memory for them
 * @param resultListener called once, by the deadline, with the parts for {@link ResultMerger}; it must not block
 */
public record RootQuery(
        BatchScope scope,
        ReaderRequest request,
        Deadline deadline,
        ResultReservation reservation,
        Consumer<List<ReaderResponse>> resultListener) {}
