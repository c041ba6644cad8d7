package io.tidemark.index.io;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import org.apache.lucene.util.IntroSorter;

/** A growable scratch array in native memory, confined to its thread. Pages are added, so growth never copies. */
public final class NativeLongList {
    private static final int PAGE_SHIFT = 12;
    private static final int PAGE_SIZE = 1 << PAGE_SHIFT;
    /** Sorting a copy on the heap is several times faster. */
    private static final int MAX_HEAP_SORT_SIZE = 1 << 20;

    private final Arena arena;
    private MemorySegment[] pages = new MemorySegment[1];
    private int size;

    /** The list lives as long as {@code arena}. */
    public NativeLongList(Arena arena) {
        this.arena = arena;
    }

    public int size() {
        return size;
    }

    public void add(long value) {
        if (size % PAGE_SIZE == 0) {
            int page = size >> PAGE_SHIFT;
            if (page == pages.length) {
                pages = Arrays.copyOf(pages, 2 * page);
            }
            pages[page] = arena.allocate(JAVA_LONG, PAGE_SIZE);
        }
        set(size, value);
        size = Math.incrementExact(size);
    }

    public long get(int index) {
        return pages[index >> PAGE_SHIFT].getAtIndex(JAVA_LONG, index & (PAGE_SIZE - 1));
    }

    private void set(int index, long value) {
        pages[index >> PAGE_SHIFT].setAtIndex(JAVA_LONG, index & (PAGE_SIZE - 1), value);
    }

    /** Sorts records [start, end), each of {@code width} longs, by their first long. */
    public void sortRecords(int start, int end, int width) {
        if (width == 1 && end - start <= MAX_HEAP_SORT_SIZE) {
            long[] values = new long[end - start];
            Arrays.setAll(values, index -> get(start + index));
            Arrays.sort(values);
            for (int index = 0; index < values.length; index++) {
                set(start + index, values[index]);
            }
            return;
        }
        new IntroSorter() {
            private long pivot;

            @Override
            protected void setPivot(int index) {
                pivot = get(index * width);
            }

            @Override
            protected int comparePivot(int index) {
                return Long.compare(pivot, get(index * width));
            }

            @Override
            protected void swap(int left, int right) {
                for (int field = 0; field < width; field++) {
                    long value = get(left * width + field);
                    set(left * width + field, get(right * width + field));
                    set(right * width + field, value);
                }
            }
        }.sort(start, end);
    }
}
