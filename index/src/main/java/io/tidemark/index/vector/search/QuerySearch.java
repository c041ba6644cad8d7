package io.tidemark.index.vector.search;

import com.google.protobuf.ByteString;
import io.tidemark.api.proto.VectorRequest;
import io.tidemark.index.filter.CompiledFilter;
import io.tidemark.index.vector.code.ListScores;
import io.tidemark.index.vector.code.QueryCode;
import io.tidemark.index.vector.code.VectorSpace;
import org.jspecify.annotations.Nullable;

/** What the searches of all partitions share for one query. */
final class QuerySearch {
    /** In standard deviations of an estimate's error. About 1 partition in 100 requires a level that is further below the mean. */
    private static final double STOP_LEVEL_ALLOWANCE = 0.65;

    final VectorSpace space;
    final boolean isExact;
    final @Nullable CompiledFilter filter;
    final HitCollector hits;
    final Workspace workspace;

    private final byte[] record;
    private final ExactScorer scorer;
    private int stopLevelSum;
    private int stopLevelCount;

    // Computed on first use, because an exact search needs none of them.
    private float @Nullable [] direction;
    private @Nullable QueryCode code;
    private @Nullable ListScores listScores;

    QuerySearch(VectorRequest request, Workspace workspace) {
        this.workspace = workspace;
        ByteString floats = request.getFloatVector();
        record = floats.isEmpty() ? request.getVector().toByteArray() : VectorSpace.createClientRecord(floats);
        space = new VectorSpace(floats.size() / Float.BYTES);
        scorer = new ExactScorer(space, space.readComponents(record));
        isExact = request.getExact();
        filter = request.hasFilter() ? CompiledFilter.compileFilter(request.getFilter()) : null;
        hits = new HitCollector(request);
    }

    /** A zero vector matches nothing. */
    boolean isZero() {
        return scorer.getSquaredNorm() == 0;
    }

    void recordStopLevel(int level) {
        stopLevelSum += level;
        stopLevelCount++;
    }

    /** Returns a level that a partition seldom requires less than. Partitions are random samples of a collection. */
    int predictStopLevel(double candidateShare) {
        if (stopLevelCount == 0) {
            // Far more than this share of random vectors reach the level, in case the query's scores are lower than
            // theirs.
            double quantile = NormalDistribution.computeQuantile(Math.sqrt(candidateShare));
            return candidateShare < 0.2 ? getCode().convertToLevel(quantile / Math.sqrt(space.getComponentCount())) : 0;
        }
        double allowance = STOP_LEVEL_ALLOWANCE
                * Math.sqrt((1 + 1.0 / stopLevelCount) * QueryCode.ORTHOGONAL_VARIANCE / space.getComponentCount());
        return Math.max(
                0,
                stopLevelSum / stopLevelCount
                        - (getCode().convertToLevel(allowance) - getCode().convertToLevel(0)));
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
        scorer.computeScores(source.table(), buffer);
        buffer.retainScores(minimumScore);
        source.retainVisibleRows(buffer);
    }
}
