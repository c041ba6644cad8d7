package io.tidemark.index.vector.search;

import static io.tidemark.index.vector.kernel.CodeScanKernels.ENTRY_COUNT;
import static io.tidemark.index.vector.kernel.CodeScanKernels.SUBSPACE_COUNT;
import static io.tidemark.index.vector.kernel.QueryLaneKernels.VECTOR_LANE_COUNT;

import io.tidemark.index.memory.Prefetcher;
import io.tidemark.index.vector.code.QueryCode;
import io.tidemark.index.vector.kernel.CodeScanKernels;
import io.tidemark.index.vector.kernel.NativeMemory;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedDeque;

/** The lookup tables of up to 64 queries of one vector space, interleaved so that each query has one lane. */
final class QueryGroup {
    static final int MAX_SIZE = Math.min(Long.SIZE, 2 * VECTOR_LANE_COUNT);

    private static final int CHUNK_ENTRY_COUNT = SUBSPACE_COUNT * ENTRY_COUNT;
    /** The kernels do not check a code, so any byte must address this memory. */
    private static final int PADDING_ENTRY_COUNT = 256 - ENTRY_COUNT;

    private static final Deque<MemorySegment> FREE_TABLES = new ConcurrentLinkedDeque<>();

    final int laneCount;

    private final MemorySegment tables;

    QueryGroup(List<QueryCode> codes) {
        laneCount = codes.size() <= VECTOR_LANE_COUNT ? VECTOR_LANE_COUNT : MAX_SIZE;
        int chunkCount = codes.getFirst().getChunkCount();
        long sizeBytes = ((long) chunkCount * CHUNK_ENTRY_COUNT + PADDING_ENTRY_COUNT) * MAX_SIZE;
        MemorySegment free = FREE_TABLES.pollFirst();
        tables = free != null && free.byteSize() >= sizeBytes
                ? free
                : Arena.ofAuto().allocate(sizeBytes, Prefetcher.LINE_BYTES);
        for (int chunk = 0; chunk < chunkCount; chunk++) {
            for (int lane = 0; lane < codes.size(); lane++) {
                byte[] entries = codes.get(lane).getTables(chunk);
                long address = getTableAddress(chunk) + lane;
                for (int entry = 0; entry < CHUNK_ENTRY_COUNT; entry++) {
                    NativeMemory.setByte(address + (long) entry * laneCount, entries[entry]);
                }
            }
        }
    }

    /** Returns the measured time of a group's scan, in scans of one query. See journal/query-lanes.md. */
    static int estimateScanCost(int laneCount) {
        if (CodeScanKernels.HAS_WHOLE_TABLES) {
            // One permute then serves 64 rows, as one load does 64 queries, so no batch forms a group.
            return Short.MAX_VALUE;
        }
        return (laneCount <= VECTOR_LANE_COUNT ? 9 : 14) * Math.min(VECTOR_LANE_COUNT, 32) / 32;
    }

    long getTableAddress(int chunk) {
        return tables.address() + (long) chunk * CHUNK_ENTRY_COUNT * laneCount;
    }

    /** Call it once, after the last scan. */
    void releaseTables() {
        FREE_TABLES.addFirst(tables);
    }
}
