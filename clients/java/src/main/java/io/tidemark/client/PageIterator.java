package io.tidemark.client;

import java.util.Iterator;
import java.util.NoSuchElementException;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Follows cursors, and fetches each page when the iteration reaches it. After a failure, {@link #next} may be repeated. */
final class PageIterator<P> implements Iterator<P> {
    private final Function<@Nullable String, P> fetchPage;
    private final Function<P, @Nullable String> getNextCursor;
    private @Nullable String cursor;
    private boolean hasNext = true;

    private PageIterator(
            @Nullable String firstCursor,
            Function<@Nullable String, P> fetchPage,
            Function<P, @Nullable String> getNextCursor) {
        this.cursor = firstCursor;
        this.fetchPage = fetchPage;
        this.getNextCursor = getNextCursor;
    }

    /** The default spliterator of an {@link Iterable} is unordered, so a parallel stream would lose the order of the pages. */
    static <P> Iterable<P> iteratePages(
            @Nullable String firstCursor,
            Function<@Nullable String, P> fetchPage,
            Function<P, @Nullable String> getNextCursor) {
        return new Iterable<>() {
            @Override
            public Iterator<P> iterator() {
                return new PageIterator<>(firstCursor, fetchPage, getNextCursor);
            }

            @Override
            public Spliterator<P> spliterator() {
                return Spliterators.spliteratorUnknownSize(iterator(), Spliterator.ORDERED | Spliterator.NONNULL);
            }
        };
    }

    @Override
    public boolean hasNext() {
        return hasNext;
    }

    @Override
    public P next() {
        if (!hasNext) {
            throw new NoSuchElementException("the last page has been returned");
        }
        P page = fetchPage.apply(cursor);
        cursor = getNextCursor.apply(page);
        hasNext = cursor != null;
        return page;
    }
}
