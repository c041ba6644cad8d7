package io.tidemark.index.vector.search;

import io.tidemark.index.filter.RowMatches;
import org.jspecify.annotations.Nullable;

/** The rows of a source that are in a query's collection and match its filter, whether or not they are visible. */
record SourceMatches(SourceView view, @Nullable RowMatches filter) {
    /** Estimates the number of visible matches. */
    double estimateLiveCount() {
        return filter == null
                ? view.visibleRowCount()
                : view.visibleRowCount() * Math.min(1, (double) filter.estimateRowCount() / view.getRowCount());
    }

    /** Returns a lower bound of the number of visible matches. */
    int getMinLiveCount() {
        return filter == null
                ? view.visibleRowCount()
                : Math.max(0, filter.getMinRowCount() - (filter.getRange().getRowCount() - view.visibleRowCount()));
    }

    /** The time follows the source's size. */
    void makeEstimateExact() {
        if (filter != null) {
            filter.getBits();
        }
    }

    /** The buffer's rows must be in the collection. */
    void retainMatches(RowBuffer buffer) {
        if (filter == null) {
            return;
        }
        int keptCount = 0;
        for (int start = 0; start < buffer.count; start += Long.SIZE) {
            long matches = filter.testRows(buffer.rows, start, Math.min(Long.SIZE, buffer.count - start));
            keptCount = buffer.moveRows(start, matches, keptCount);
        }
        buffer.count = keptCount;
    }
}
