package io.tidemark.query.merge;

import java.util.AbstractList;
import java.util.Objects;
import java.util.function.IntFunction;

/** A read-only list that creates an element when it is read. A merge reads few of the hits that it receives. */
public final class ComputedList<T> extends AbstractList<T> {
    private final int size;
    private final IntFunction<T> elementFactory;

    public ComputedList(int size, IntFunction<T> elementFactory) {
        this.size = size;
        this.elementFactory = elementFactory;
    }

    @Override
    public T get(int index) {
        return elementFactory.apply(Objects.checkIndex(index, size));
    }

    @Override
    public int size() {
        return size;
    }
}
