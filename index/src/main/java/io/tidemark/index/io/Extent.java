package io.tidemark.index.io;

import static io.tidemark.index.io.BlockChecksums.BLOCK_BYTES;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import org.jspecify.annotations.Nullable;

/**
 * The states of 64 consecutive blocks of a {@link ResidentFile}. Each {@code blocks} value has one bit for each. The monitor also
 * guards all writes to their memory and to their word of the file's active bits.
 *
 * <pre>
 * absent   -> active    activateBlocks reads and verifies the block; or addPreloadedBlocks
 * active   -> inactive  deactivateBlocks; running reads may still use the block
 * inactive -> active    activateBlocks, without I/O
 * inactive -> absent    releaseInactiveBlocks, after those reads have ended
 * </pre>
 */
final class Extent {
    private final ResidentFile file;
    private final int index;

    @GuardedBy("this")
    private long loadedBlocks;

    @GuardedBy("this")
    private long inactiveBlocks;

    /** The queues of {@link ResidentMemory} have an extent at most once, so each release belongs to the latest deactivation. */
    @GuardedBy("this")
    private boolean isQueued;

    /** For each block, the renewable reads that held it at their last renewal. Null while there are none. */
    @GuardedBy("this")
    private int @Nullable [] retainerCounts;

    @GuardedBy("this")
    private long retainedBlocks;

    Extent(ResidentFile file, int index) {
        this.file = file;
        this.index = index;
    }

    synchronized void activateBlocks(long blocks) {
        file.checkUsable();
        while ((blocks & ~loadedBlocks) != 0) {
            long run = findFirstRun(blocks & ~loadedBlocks);
            file.copyFromFile(getFirstBlock(run), Long.bitCount(run));
            loadedBlocks |= run;
            ResidentMemory.recordLoad(countBytes(run));
            enqueueIfLoaded();
        }
        inactiveBlocks &= ~blocks;
        file.setActiveBlocks(index, loadedBlocks & ~inactiveBlocks);
    }

    /** Adds {@code readCount}, which is 1 or -1, to the reads that retain each of {@code blocks}. */
    synchronized void addRetainer(long blocks, int readCount) {
        int[] counts = retainerCounts == null ? new int[Long.SIZE] : retainerCounts;
        long previousBytes = countBytes(retainedBlocks);
        for (long remaining = blocks; remaining != 0; remaining &= remaining - 1) {
            int block = Long.numberOfTrailingZeros(remaining);
            counts[block] += readCount;
            retainedBlocks = counts[block] > 0 ? retainedBlocks | (1L << block) : retainedBlocks & ~(1L << block);
        }
        retainerCounts = retainedBlocks == 0 ? null : counts;
        ResidentMemory.addRetainedBytes(countBytes(retainedBlocks) - previousBytes);
    }

    /** The file has loaded {@code blocks} and counted them as resident, before any use of the extent. */
    synchronized void addPreloadedBlocks(long blocks) {
        loadedBlocks = blocks;
        file.setActiveBlocks(index, blocks);
        enqueueIfLoaded();
    }

    /** Returns the size of the blocks in bytes. */
    synchronized long deactivateBlocks() {
        inactiveBlocks = loadedBlocks;
        file.clearActiveBlocks(index);
        return countBytes(inactiveBlocks);
    }

    /** Returns the size of the released blocks in bytes. */
    synchronized long releaseInactiveBlocks() {
        long sizeBytes = countBytes(inactiveBlocks);
        loadedBlocks &= ~inactiveBlocks;
        while (inactiveBlocks != 0) {
            // Each call interrupts the process's other CPUs, so it also covers the absent blocks between inactive ones.
            long run = inactiveBlocks & findFirstRun(~loadedBlocks & -Long.lowestOneBit(inactiveBlocks));
            file.releasePages(
                    getFirstBlock(run), Long.SIZE - Long.numberOfLeadingZeros(run) - Long.numberOfTrailingZeros(run));
            inactiveBlocks &= ~run;
        }
        ResidentMemory.recordEviction(sizeBytes);
        isQueued = false;
        enqueueIfLoaded();
        return sizeBytes;
    }

    /** Verifies the loaded blocks in memory. After a mismatch, every new use of the extent fails. */
    synchronized void scrubBlocks() {
        try {
            for (long remaining = loadedBlocks; remaining != 0; remaining &= remaining - 1) {
                file.verifyLoadedBlock(getFirstBlock(remaining));
            }
        } catch (DamagedBlockException damage) {
            file.clearActiveBlocks(index);
            throw damage;
        }
    }

    /** Call it before the file's addresses are freed. A pending release then touches no page. */
    synchronized void discardBlocks() {
        file.clearActiveBlocks(index);
        if (isQueued) {
            ResidentMemory.removeExtent(this, countBytes(loadedBlocks));
        }
        loadedBlocks = 0;
        inactiveBlocks = 0;
    }

    @GuardedBy("this")
    private void enqueueIfLoaded() {
        if (!isQueued && loadedBlocks != 0) {
            isQueued = true;
            ResidentMemory.addExtent(this);
        }
    }

    private long getFirstBlock(long blocks) {
        return (long) Long.SIZE * index + Long.numberOfTrailingZeros(blocks);
    }

    /** Returns the lowest run of consecutive set bits. */
    private static long findFirstRun(long blocks) {
        return blocks & ~(blocks + Long.lowestOneBit(blocks));
    }

    private static long countBytes(long blocks) {
        return (long) Long.bitCount(blocks) * BLOCK_BYTES;
    }
}
