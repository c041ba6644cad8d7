package io.tidemark.platform;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Requests short scheduler time slices for the threads that a write passes through. From Linux 6.12, such a thread
 * preempts one with the default slice when it wakes, but gets no larger share of the CPU. A thread that it starts
 * inherits the slice. On other systems the methods have no effect. See {@code journal/write-path-cost.md}.
 */
public final class TimeSlices {
    private static final Logger LOGGER = LoggerFactory.getLogger(TimeSlices.class);
    private static final long SHORT_SLICE_NANOS = 300_000;
    private static final long CALLING_THREAD = 0;

    // The layout of struct sched_attr.
    private static final long ATTRIBUTES_BYTES = 48;
    private static final long RUNTIME_OFFSET = 24;

    /** The numbers of sched_getattr and sched_setattr, which glibc wraps only from version 2.41. */
    private record SystemCalls(long getAttributes, long setAttributes) {}

    private static final Map<String, SystemCalls> SYSTEM_CALLS_BY_PLATFORM =
            Map.of("Linux amd64", new SystemCalls(315, 314), "Linux aarch64", new SystemCalls(275, 274));

    private TimeSlices() {}

    public static void shortenThreadSlice() {
        shortenSlice(CALLING_THREAD);
    }

    /** Includes the JVM's own threads, because a collection pause waits for them. */
    public static void shortenProcessSlices() {
        try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
            for (Path thread : threads) {
                shortenSlice(Long.parseLong(thread.getFileName().toString()));
            }
        } catch (IOException e) {
            LOGGER.debug("Cannot list the threads of the process: {}", e.toString());
        }
    }

    /** Keeps the thread's policy and nice value. */
    @SuppressWarnings("restricted") // The launcher enables native access.
    private static void shortenSlice(long threadId) {
        SystemCalls calls =
                SYSTEM_CALLS_BY_PLATFORM.get(System.getProperty("os.name") + " " + System.getProperty("os.arch"));
        if (calls == null) {
            return;
        }
        try (Arena arena = Arena.ofConfined()) {
            Linker linker = Linker.nativeLinker();
            MethodHandle syscall = linker.downcallHandle(
                    linker.defaultLookup().findOrThrow("syscall"),
                    FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG, JAVA_LONG),
                    Linker.Option.firstVariadicArg(1));
            MemorySegment attributes = arena.allocate(ATTRIBUTES_BYTES, Long.BYTES);
            long result = (long) syscall.invokeExact(calls.getAttributes(), threadId, attributes, ATTRIBUTES_BYTES, 0L);
            if (result == 0) {
                attributes.set(JAVA_LONG, RUNTIME_OFFSET, SHORT_SLICE_NANOS);
                result = (long) syscall.invokeExact(calls.setAttributes(), threadId, attributes, 0L, 0L);
            }
            if (result != 0) {
                LOGGER.debug("The kernel refused a time slice of {} ns for thread {}", SHORT_SLICE_NANOS, threadId);
            }
        } catch (Throwable e) {
            LOGGER.warn("Cannot shorten the time slice of thread {}: {}", threadId, e.toString());
        }
    }
}
