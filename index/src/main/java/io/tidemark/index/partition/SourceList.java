package io.tidemark.index.partition;

import io.tidemark.index.segment.HeadSource;
import io.tidemark.index.segment.RowSource;
import io.tidemark.index.segment.Segment;
import io.tidemark.index.spi.IndexComponent;
import io.tidemark.index.spi.PartitionSources.Source;
import io.tidemark.index.stored.StoredTextComponent;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An immutable set of sources, each list oldest first. It holds a reference to each of its segments until its own
 * last reference is closed.
 */
final class SourceList implements AutoCloseable {
    final long flushedTs;
    final List<Segment> segments;
    final List<Segment> runs;
    final List<HeadSource> heads;
    /** Without history segments, in the order in which a recently edited key is found soonest. */
    final List<RowSource> newestFirst;

    private final List<RowSource> largestFirst;
    private final List<RowSource> largestFirstWithoutHistory;
    /** No history segment has a row that is visible at or above this timestamp. */
    private final long historyEndTs;

    private final Executor unmapExecutor;
    private final AtomicInteger referenceCount = new AtomicInteger(1);

    /** A race only repeats the work: the record's final fields publish it safely. */
    private @Nullable Listing<?> lastListing;

    private record Listing<I>(IndexComponent<I> component, long snapshotTs, List<Source<I>> sources) {}

    SourceList(
            long flushedTs,
            List<Segment> segments,
            List<Segment> runs,
            List<HeadSource> heads,
            Executor unmapExecutor) {
        this.unmapExecutor = unmapExecutor;
        this.flushedTs = flushedTs;
        this.segments = List.copyOf(segments);
        this.runs = List.copyOf(runs);
        this.heads = List.copyOf(heads);
        this.segments.forEach(Segment::retain);
        this.runs.forEach(Segment::retain);
        List<RowSource> sources = Stream.of(this.segments, this.runs, this.heads)
                .<RowSource>flatMap(List::stream)
                .toList();
        newestFirst = removeHistory(sources.reversed());
        largestFirst = sources.stream()
                .sorted(Comparator.comparingInt(source -> -source.getRows().getRowCount()))
                .toList();
        largestFirstWithoutHistory = removeHistory(largestFirst);
        historyEndTs = Stream.concat(segments.stream(), runs.stream())
                .mapToLong(segment -> segment.getInfo().getExpiresTs())
                .max()
                .orElse(0);
    }

    private static List<RowSource> removeHistory(List<RowSource> sources) {
        return sources.stream().filter(source -> !source.isHistory()).toList();
    }

    /** Returns the sources that a snapshot needs, in the order in which a lane raises its score threshold soonest. */
    List<RowSource> listLargestFirst(long snapshotTs) {
        return snapshotTs >= historyEndTs ? largestFirstWithoutHistory : largestFirst;
    }

    /** Returns those of {@link #listLargestFirst} that can have a visible row. The queries of a snapshot share the list. */
    @SuppressWarnings("unchecked")
    <I> List<Source<I>> listSources(IndexComponent<I> component, long snapshotTs) {
        Listing<?> last = lastListing;
        if (last != null && last.snapshotTs() == snapshotTs && last.component().equals(component)) {
            return ((Listing<I>) last).sources();
        }
        List<Source<I>> sources = new ArrayList<>();
        for (RowSource source : listLargestFirst(snapshotTs)) {
            if (source.mayHaveVisibleRows(snapshotTs)) {
                sources.add(new Source<>(
                        source.getRows(),
                        source.getIndex(component),
                        row -> source.getIndex(StoredTextComponent.INSTANCE).getText(row)));
            }
        }
        Listing<I> listing = new Listing<>(component, snapshotTs, List.copyOf(sources));
        lastListing = listing;
        return listing.sources();
    }

    /** Adds a reference, unless the last one was closed. */
    boolean tryRetain() {
        return referenceCount.getAndUpdate(count -> count == 0 ? 0 : count + 1) > 0;
    }

    @Override
    public void close() {
        if (referenceCount.decrementAndGet() == 0) {
            segments.forEach(segment -> segment.release(unmapExecutor));
            runs.forEach(run -> run.release(unmapExecutor));
        }
    }
}
