package io.tidemark.server;

import com.sun.management.OperatingSystemMXBean;
import io.tidemark.api.cluster.Role;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * The JVM options that depend on a node's roles and machine, for both {@code cluster up} and {@code bin/tidemark node}.
 * {@code bin/server.options} has the others. See {@code journal/jvm-options.md}.
 *
 * @param isMachineShared whether other nodes use the same cores and memory
 */
public record JvmOptions(Set<Role> roles, int coreCount, long memoryMebibytes, boolean isMachineShared) {
    private static final Pattern HEAP_OPTION =
            Pattern.compile("-Xm[xsn].*|-XX:(Max|Min|Initial)(HeapSize|RAM|RAMPercentage)=.*");
    private static final int SHARED_CORES_PER_EVENT_LOOP = 16;
    private static final int SHARED_CORES_PER_CARRIER = 8;
    /** Such a node has idle cores for its compilers. */
    private static final int MIN_FULL_INLINING_CORE_COUNT = 8;
    /** A larger heap has no compressed object pointers. */
    private static final long MAX_HEAP_MEBIBYTES = 31 * 1024;

    private static final long BASE_INITIAL_HEAP_MEBIBYTES = 384;
    private static final long INITIAL_HEAP_MEBIBYTES_PER_CORE = 128;
    private static final long MAX_INITIAL_HEAP_MEBIBYTES = 2048;
    private static final int SHARED_READER_CORE_COUNT = 2;
    /** With 8 MiB regions, a smaller heap runs out of memory on the largest writes. */
    private static final long MIN_LARGE_REGION_HEAP_MEBIBYTES = 896;

    private static final long JVM_OVERHEAD_MEBIBYTES = 512;
    private static final long MIN_INDEX_MEBIBYTES = 64;

    /** Respects a container's limits and the CPU affinity. */
    public static JvmOptions forThisMachine(Set<Role> roles, boolean isMachineShared) {
        long memoryBytes = ((OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean()).getTotalMemorySize();
        return new JvmOptions(roles, Runtime.getRuntime().availableProcessors(), memoryBytes >> 20, isMachineShared);
    }

    /** Returns the options that precede {@code userOptions}. If those size the heap, these leave it alone. */
    public List<String> listOptions(List<String> userOptions) {
        List<String> options = new ArrayList<>();
        if (userOptions.stream().noneMatch(HEAP_OPTION.asMatchPredicate())) {
            addHeapOptions(options);
        }
        addThreadOptions(options);
        addCompilerOptions(options);
        return options;
    }

    /** Returns the default of {@code index_memory_mib} for a node whose heap can grow to {@code heapMebibytes}. */
    public long computeIndexMebibytes(long heapMebibytes) {
        long freeMebibytes = memoryMebibytes - heapMebibytes - JVM_OVERHEAD_MEBIBYTES;
        // An indexer reads most blocks once, and its merges need native memory of their own.
        long mebibytes = isReader() && !roles.contains(Role.INDEXER) ? freeMebibytes * 2 / 3 : freeMebibytes / 3;
        return Math.max(MIN_INDEX_MEBIBYTES, isMachineShared ? Math.min(mebibytes, memoryMebibytes / 20) : mebibytes);
    }

    /** Returns the native memory of all running merges. It leaves a third of the free memory to the page cache. */
    public long computeMergeMebibytes(long heapMebibytes, long indexMebibytes) {
        long freeMebibytes = memoryMebibytes - heapMebibytes - indexMebibytes - JVM_OVERHEAD_MEBIBYTES;
        return Math.max(
                0, isMachineShared ? Math.min(freeMebibytes * 2 / 3, memoryMebibytes / 8) : freeMebibytes * 2 / 3);
    }

    /** Segments need the rest of the memory. */
    public long computeMaxHeapMebibytes() {
        boolean isIndexer = roles.contains(Role.INDEXER);
        if (isMachineShared) {
            return isIndexer ? Math.clamp(memoryMebibytes / 8, 768, 8192) : Math.clamp(memoryMebibytes / 20, 448, 2048);
        }
        long minMebibytes = Math.min(memoryMebibytes / 2, isIndexer ? 768 : 448);
        return Math.clamp(memoryMebibytes / 4, minMebibytes, MAX_HEAP_MEBIBYTES);
    }

    private void addHeapOptions(List<String> options) {
        long maxMebibytes = computeMaxHeapMebibytes();
        boolean isLargeReader = isReader() && maxMebibytes >= MIN_LARGE_REGION_HEAP_MEBIBYTES;
        int ownCoreCount = !isMachineShared ? coreCount : isLargeReader ? SHARED_READER_CORE_COUNT : 0;
        long initialMebibytes = Math.min(
                MAX_INITIAL_HEAP_MEBIBYTES,
                BASE_INITIAL_HEAP_MEBIBYTES + INITIAL_HEAP_MEBIBYTES_PER_CORE * ownCoreCount);
        options.add("-Xmx" + maxMebibytes + "m");
        options.add("-Xms" + Math.min(initialMebibytes, maxMebibytes) + "m");
        // What survives two collections is a head or a cached log entry, which more copying would not free.
        if (ownCoreCount > 0) {
            options.addAll(List.of("-D" + HeapPreToucher.PROPERTY + "=true", "-XX:MaxTenuringThreshold=2"));
        }
        // In small regions, a reader's 2 MiB buffers are humongous and start a marking cycle every few seconds.
        if (isLargeReader) {
            options.add("-XX:G1HeapRegionSize=8m");
        }
    }

    private void addThreadOptions(List<String> options) {
        if (isMachineShared) {
            options.add("-XX:ActiveProcessorCount=" + computeProcessorCount());
        }
        // A second carrier thread costs a small broker a tenth more CPU time. See journal/request-path.md.
        if (isMachineShared && roles.equals(Set.of(Role.BROKER))) {
            options.add(
                    "-Djdk.virtualThreadScheduler.parallelism=" + Math.ceilDiv(coreCount, SHARED_CORES_PER_CARRIER));
        }
        // A pause lasts until every collector thread has been scheduled.
        int collectorThreadCount = isMachineShared ? 2 : Math.clamp(coreCount / 2, 2, 8);
        options.add("-XX:ParallelGCThreads=" + Math.min(coreCount, collectorThreadCount));
        options.add("-Dio.grpc.netty.shaded.io.netty.eventLoopThreads="
                + (isMachineShared ? Math.ceilDiv(coreCount, SHARED_CORES_PER_EVENT_LOOP) : coreCount));
    }

    private void addCompilerOptions(List<String> options) {
        if (!needsOptimizingCompiler()) {
            options.add("-XX:TieredStopAtLevel=1");
            return;
        }
        // These halve C2's work, and cost the compiled code up to a tenth of its speed.
        if (isMachineShared || coreCount < MIN_FULL_INLINING_CORE_COUNT) {
            options.addAll(List.of("-XX:InlineSmallCode=500", "-XX:FreqInlineSize=100"));
        }
        if (isMachineShared) {
            // The default lets one restarted reader's JIT take three of eight cores from the nodes that carry its load.
            options.add("-XX:CICompilerCount=" + Math.max(2, computeProcessorCount() / 2));
        }
    }

    /**
     * Readers and indexers need C2 for the Vector API. A log node runs much code rarely, so C2 takes minutes to pay off; and on a
     * small shared machine, compiling in every JVM leaves no CPU for requests.
     */
    private boolean needsOptimizingCompiler() {
        return !isMachineShared
                || isReader()
                || roles.contains(Role.INDEXER)
                || (coreCount >= 4 && roles.contains(Role.BROKER));
    }

    /**
     * On a shared machine, thread pools that were each sized for all cores would spend their time on wake-ups, and the
     * vector lane would form smaller batches.
     */
    private int computeProcessorCount() {
        int divisor = isReader() ? 2 : roles.contains(Role.INDEXER) ? 4 : 8;
        // With one thread, a cold broker collapses under load.
        return Math.max(2, Math.ceilDiv(coreCount, divisor));
    }

    private boolean isReader() {
        return roles.contains(Role.KEYWORD_READER) || roles.contains(Role.VECTOR_READER);
    }
}
