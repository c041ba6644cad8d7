package io.tidemark.index.io;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.google.common.base.Throwables;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/** Zeroed native memory whose pages are not resident until they are written. {@link Arena#allocate} writes them all. */
@SuppressWarnings("restricted") // The launcher enables native access.
public final class SparseMemory {
    private static final MethodHandle CALLOC =
            findFunction("calloc", FunctionDescriptor.of(ADDRESS, JAVA_LONG, JAVA_LONG));
    private static final MethodHandle FREE = findFunction("free", FunctionDescriptor.ofVoid(ADDRESS));

    private SparseMemory() {}

    private static MethodHandle findFunction(String name, FunctionDescriptor descriptor) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor);
    }

    /** Returns memory that lives as long as {@code arena}. */
    public static MemorySegment allocateArray(int elementCount, long elementBytes, Arena arena) {
        MemorySegment address;
        try {
            address = (MemorySegment) CALLOC.invokeExact(Math.max(1L, elementCount), elementBytes);
        } catch (Throwable failure) {
            Throwables.throwIfUnchecked(failure);
            throw new IllegalStateException("calloc failed", failure);
        }
        if (address.address() == 0) {
            throw new OutOfMemoryError("Cannot allocate " + elementCount * elementBytes + " bytes of native memory");
        }
        return address.reinterpret(elementCount * elementBytes, arena, SparseMemory::freeMemory);
    }

    private static void freeMemory(MemorySegment address) {
        try {
            FREE.invokeExact(address);
        } catch (Throwable failure) {
            Throwables.throwIfUnchecked(failure);
            throw new IllegalStateException("free failed", failure);
        }
    }
}
