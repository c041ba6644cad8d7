package io.tidemark.index.vector.search;

import com.google.common.collect.ImmutableSortedSet;
import com.google.protobuf.ByteString;
import io.tidemark.api.proto.VectorRequest;
import io.tidemark.index.filter.CompiledFilter;
import io.tidemark.index.vector.code.ListScores;
import io.tidemark.index.vector.code.QueryCode;
import io.tidemark.index.vector.code.VectorSpace;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What the searches of all partitions share for one query. One thread uses it at a time. */
final class QuerySearch {
    final VectorSpace space;
    final boolean isExact;
    final @Nullable CompiledFilter filter;
    /** Empty if any document can match. */
    final Set<ByteString> candidateIds;

    final HitCollector hits;
    final ScanPredictor predictor;

    /** Null until {@link ScanScheduler} gives the query a lane in a group. */
    @Nullable
    QueryGroup group;

    int lane;

    private final VectorRequest request;
    private final byte[] record;
    private final ExactScorer scorer;

    // Computed on first use, because an exact search needs none of them.
    private float @Nullable [] direction;
    private @Nullable QueryCode code;
    private @Nullable ListScores listScores;

    QuerySearch(VectorRequest request) {
        this(request, new HitCollector(request));
    }

    private QuerySearch(VectorRequest request, HitCollector hits) {
        this.request = request;
        this.hits = hits;
        ByteString floats = request.getFloatVector();
        record = floats.isEmpty() ? request.getVector().toByteArray() : VectorSpace.createClientRecord(floats);
        space = new VectorSpace(floats.size() / Float.BYTES);
        scorer = new ExactScorer(space, space.readComponents(record));
        isExact = request.getExact();
        filter = request.hasFilter() ? CompiledFilter.compileFilter(request.getFilter()) : null;
        candidateIds = ImmutableSortedSet.copyOf(
                ByteString.unsignedLexicographicalComparator(), request.getCandidateIdsList());
        predictor = new ScanPredictor(space);
    }

    /** Returns this query for another thread. Only the hits are shared. */
    QuerySearch createFork() {
        return new QuerySearch(request, hits);
    }

    /** Call it once, after the batch's last scan. */
    void releaseGroup() {
        if (group != null && lane == 0) {
            group.releaseTables();
        }
    }

    /** A zero vector matches nothing. */
    boolean isZero() {
        return scorer.getSquaredNorm() == 0;
    }

    QueryCode getCode() {
        if (code == null) {
            code = new QueryCode(getDirection());
        }
        return code;
    }

    ListScores getListScores() {
        if (listScores == null) {
            listScores = new ListScores();
            listScores.computeScores(getDirection());
        }
        return listScores;
    }

    private float[] getDirection() {
        if (direction == null) {
            direction = space.computeDirection(record);
        }
        return direction;
    }

    /** Scores the buffer's rows and keeps the visible ones that reach {@code minimumScore}. Far more are visible than reach it. */
    void scoreRows(SourceView source, float minimumScore, RowBuffer buffer) {
        scorer.computeScores(source.table(), minimumScore, buffer);
        source.retainVisibleRows(buffer);
    }
}
