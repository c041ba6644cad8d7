package io.tidemark.index.io;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.stream.IntStream;

/** A scratch array in native memory, for state whose size follows a segment's rows. It lives as long as its arena. */
public final class NativeIntArray {
    private final MemorySegment values;
    private final int size;

    /** The elements are 0. */
    public NativeIntArray(int size, Arena arena) {
        this.values = arena.allocate(JAVA_INT, size);
        this.size = size;
    }

    public static NativeIntArray copyOf(int[] source, Arena arena) {
        NativeIntArray array = new NativeIntArray(source.length, arena);
        array.values.copyFrom(MemorySegment.ofArray(source));
        return array;
    }

    public int size() {
        return size;
    }

    public int get(int index) {
        return values.getAtIndex(JAVA_INT, index);
    }

    public void set(int index, int value) {
        values.setAtIndex(JAVA_INT, index, value);
    }

    public void fill(int value) {
        for (int index = 0; index < size; index++) {
            set(index, value);
        }
    }

    public IntStream stream() {
        return IntStream.range(0, size).map(this::get);
    }
}
