package io.tidemark.index.vector.search;

import io.tidemark.index.attribute.RowRange;
import io.tidemark.index.filter.CompiledFilter;
import io.tidemark.index.filter.RowMatches;
import io.tidemark.index.spi.PartitionSources.Source;
import io.tidemark.index.vector.code.VectorSpace;
import io.tidemark.index.vector.store.TableFinder;
import io.tidemark.index.vector.store.VectorTable;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One collection in one partition at one snapshot. The queries of a batch share it. */
final class PartitionView {
    final SearchRule rule;

    private final List<? extends Source<? extends TableFinder>> sources;
    private final Scope scope;
    private final List<SourceView> views = new ArrayList<>();

    record Scope(long collectionId, long snapshotTs, VectorSpace space, int partitionCount) {}

    PartitionView(List<? extends Source<? extends TableFinder>> sources, Scope scope, int minListDocumentCount) {
        this.sources = sources;
        this.scope = scope;
        long documentCount = 0;
        for (Source<? extends TableFinder> source : sources) {
            int visibleRowCount = source.rows().countVisibleRows(scope.collectionId(), scope.snapshotTs());
            if (visibleRowCount > 0) {
                views.add(createView(source, visibleRowCount));
                documentCount += visibleRowCount;
            }
        }
        rule = new SearchRule(
                scope.space(), documentCount, scope.partitionCount(), documentCount >= minListDocumentCount);
    }

    private SourceView createView(Source<? extends TableFinder> source, int visibleRowCount) {
        RowRange range = source.rows().getRange(scope.collectionId());
        // Read after the range, so that a growing head's table covers it.
        VectorTable table = source.index().findTable(scope.collectionId(), range.startRow());
        if (table.getSpace().clientDimensionCount() != scope.space().clientDimensionCount()) {
            throw new IllegalArgumentException(
                    "float_vector has " + scope.space().clientDimensionCount() + " components; the collection has "
                            + (table.getSpace().isEmbedding()
                                    ? "no client vectors"
                                    : String.valueOf(table.getSpace().clientDimensionCount())));
        }
        return new SourceView(
                source.rows(),
                table,
                source.index().isHead(),
                scope.collectionId(),
                scope.snapshotTs(),
                table.getOrder().countRowsBelow(range.startRow()),
                table.getOrder().countRowsBelow(range.endRow()),
                visibleRowCount,
                source.rows().findCollectionRows(scope.collectionId(), range.endRow()));
    }

    boolean hasSources(List<? extends Source<? extends TableFinder>> otherSources) {
        return sources.equals(otherSources);
    }

    /** Estimates a query's time, in consecutive scored rows. It affects only the number of tasks. */
    long estimateCost(boolean isExact) {
        double documentCount = rule.getDocumentCount();
        return (long) (isExact || rule.isExact() ? documentCount : 8 * Math.sqrt(documentCount) + documentCount / 100);
    }

    /** Returns the sources that can have a match. */
    List<SourceMatches> findMatches(@Nullable CompiledFilter filter) {
        List<SourceMatches> matches = new ArrayList<>(views.size());
        for (SourceView view : views) {
            RowMatches rows = filter == null ? null : view.rows().findMatches(scope.collectionId(), filter);
            if (rows == null || rows.estimateRowCount() > 0) {
                matches.add(new SourceMatches(view, rows));
            }
        }
        return matches;
    }
}
