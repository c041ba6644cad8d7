package io.tidemark.server;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.lang.management.ManagementFactory;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.management.JMException;
import javax.management.ObjectName;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Faults in the initial heap, because a virtual machine's first touch of a page is slow and would happen during a
 * collection. {@code -XX:+AlwaysPreTouch} also touches each later expansion, inside a pause. This does nothing without G1
 * and Linux 5.14. See {@code journal/jvm-options.md}.
 */
final class HeapPreToucher {
    /** {@link JvmOptions} sets this system property for the nodes that can afford the memory. */
    static final String PROPERTY = "tidemark.preTouchHeap";

    private static final Logger LOG = LoggerFactory.getLogger(HeapPreToucher.class);
    private static final Pattern G1_HEAP =
            Pattern.compile("garbage-first heap .*committed (\\d+)K.*\\[0x(\\p{XDigit}+),");
    /** Changes no content, so the heap may be in use. */
    private static final int MADV_POPULATE_WRITE = 23;
    /** Other threads cannot map memory during a call. */
    private static final long CHUNK_BYTES = 2 << 20;

    record AddressRange(long startAddress, long sizeBytes) {}

    private HeapPreToucher() {}

    static void start() {
        if (Boolean.getBoolean(PROPERTY) && System.getProperty("os.name").equals("Linux")) {
            Thread.ofPlatform().daemon().name("heap-pre-toucher").start(HeapPreToucher::touchHeap);
        }
    }

    /** G1 commits its initial regions at the start of its address range. */
    static @Nullable AddressRange findCommittedHeap() throws JMException {
        ObjectName commands = new ObjectName("com.sun.management:type=DiagnosticCommand");
        Matcher heap = G1_HEAP.matcher(
                (String) ManagementFactory.getPlatformMBeanServer().invoke(commands, "gcHeapInfo", null, null));
        return heap.find()
                ? new AddressRange(Long.parseUnsignedLong(heap.group(2), 16), Long.parseLong(heap.group(1)) << 10)
                : null;
    }

    @SuppressWarnings("restricted") // The launcher enables native access.
    private static void touchHeap() {
        try {
            AddressRange heap = findCommittedHeap();
            Linker linker = Linker.nativeLinker();
            MethodHandle madvise = linker.downcallHandle(
                    linker.defaultLookup().findOrThrow("madvise"),
                    FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
            for (long offset = 0; heap != null && offset < heap.sizeBytes(); offset += CHUNK_BYTES) {
                long sizeBytes = Math.min(CHUNK_BYTES, heap.sizeBytes() - offset);
                if ((int) madvise.invokeExact(heap.startAddress() + offset, sizeBytes, MADV_POPULATE_WRITE) != 0) {
                    // The kernel is too old, or the remaining region is the class archive's at the end of the heap.
                    LOG.debug("Pre-touched {} of {} heap bytes", offset, heap.sizeBytes());
                    return;
                }
            }
        } catch (Throwable failure) {
            LOG.warn("Cannot pre-touch the heap; the first collections may be slow", failure);
        }
    }
}
