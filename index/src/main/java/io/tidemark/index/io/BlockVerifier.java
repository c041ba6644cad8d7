package io.tidemark.index.io;

import static com.google.common.base.Preconditions.checkState;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntPredicate;
import java.util.zip.CRC32C;
import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;

/**
 * Verifies the reads of one mapped file against its {@link BlockChecksums}, and throws {@link DamagedBlockException} on a mismatch.
 * The {@code read} and {@code copy} methods take their bytes from a verified copy of the block, so they are exact. {@link
 * #verifyRange} precedes a read in place, and verifies a block once in each {@link VerificationEpoch} and again when the
 * thread's {@link VerifiedRead} ends. Each {@code data} parameter is a slice of the file. Thread-safe. See journal/k13-open-file-damage.md.
 */
public final class BlockVerifier {
    /** For memory that is not an open file. It reads without verifying. */
    private static final BlockVerifier NONE =
            new BlockVerifier(Path.of(""), MemorySegment.NULL, 0, MemorySegment.NULL, MemorySegment.NULL);

    /** A scrub sleeps after each report, and a wake-up costs more than verifying one block. */
    private static final int PROGRESS_REPORT_BYTES = 2 << 20;

    private static final int CACHE_SLOT_BITS = 8;
    private static final ConcurrentNavigableMap<Long, BlockVerifier> BY_ADDRESS = new ConcurrentSkipListMap<>();
    private static final ThreadLocal<BlockCache> CACHES = ThreadLocal.withInitial(BlockCache::new);

    private final Path path;
    private final ModificationDetector modifications;
    private final MemorySegment content;
    private final long address;
    private final int blockBits;
    private final MemorySegment checksums;
    /** For each block, the epoch in which it was last verified. */
    private final MemorySegment epochs;
    /** The blocks of all files that the process ever opens have distinct positive ids. */
    private final long firstBlockId;

    private volatile long damagedOffset = -1;

    /** A thread's verified copies, direct-mapped by block id. */
    private static final class BlockCache {
        static final AtomicLong NEXT_BLOCK_ID = new AtomicLong(1);

        final long[] blockIds = new long[1 << CACHE_SLOT_BITS];
        /** The additional last one is for blocks that are only verified. */
        final byte[][] buffers = new byte[blockIds.length + 1][0];

        byte[] getBuffer(int slot, int minSizeBytes) {
            if (buffers[slot].length < minSizeBytes) {
                buffers[slot] = new byte[minSizeBytes];
            }
            return buffers[slot];
        }
    }

    private BlockVerifier(
            Path path, MemorySegment content, int blockBits, MemorySegment checksums, MemorySegment epochs) {
        this.path = path;
        modifications = new ModificationDetector(path);
        this.content = content;
        this.address = content.address();
        this.blockBits = blockBits;
        this.checksums = checksums;
        this.epochs = epochs;
        firstBlockId = BlockCache.NEXT_BLOCK_ID.getAndAdd(checksums.byteSize() / Integer.BYTES);
    }

    /** Creates the verifier of {@code content}, a whole file. {@link #forMemory} returns it until {@code arena} closes. */
    @SuppressWarnings("restricted") // The launcher enables native access.
    public static BlockVerifier registerFile(Path path, MemorySegment content, BlockChecksums checksums, Arena arena) {
        int blockCount = Math.toIntExact(checksums.values.byteSize() / Integer.BYTES);
        BlockVerifier verifier = new BlockVerifier(
                path,
                content,
                checksums.blockBits,
                arena.allocate(Columns.INT, blockCount).copyFrom(checksums.values),
                SparseMemory.allocateArray(blockCount, Integer.BYTES, arena));
        var _ = content.reinterpret(arena, _ -> BY_ADDRESS.remove(verifier.address, verifier));
        // A file that was just unmapped from these addresses may still be listed.
        BY_ADDRESS
                .subMap(verifier.address, verifier.address + content.byteSize())
                .clear();
        BY_ADDRESS.put(verifier.address, verifier);
        return verifier;
    }

    /** Returns the verifier of the file that {@code data} is a slice of. For other memory, it returns one that only reads. */
    public static BlockVerifier forMemory(MemorySegment data) {
        Map.Entry<Long, BlockVerifier> entry = data.isNative() ? BY_ADDRESS.floorEntry(data.address()) : null;
        return entry != null && entry.getValue().containsSlice(data) ? entry.getValue() : NONE;
    }

    /** Compares addresses, because a view can have another scope. An arena is closed before its addresses are reused. */
    private boolean containsSlice(MemorySegment data) {
        return data.address() - address < content.byteSize() && content.scope().isAlive();
    }

    /** Marks each truncated file as damaged. The {@link InternalError} of a read beyond a file's end does not name the file. */
    public static void detectTruncatedFiles() {
        for (BlockVerifier verifier : BY_ADDRESS.values()) {
            verifier.scrubBlocks(verifier.getBlockCount() - 1, _ -> true);
        }
    }

    public long readLong(MemorySegment data, long offset) {
        return blockBits == 0 ? data.get(Columns.LONG, offset) : readNumber(data, offset, Long.BYTES);
    }

    public int readInt(MemorySegment data, long offset) {
        return blockBits == 0 ? data.get(Columns.INT, offset) : (int) readNumber(data, offset, Integer.BYTES);
    }

    public long readLongAtIndex(MemorySegment data, long index) {
        return readLong(data, Long.BYTES * index);
    }

    public int readIntAtIndex(MemorySegment data, long index) {
        return readInt(data, Integer.BYTES * index);
    }

    /** Returns a little-endian number in the low {@code sizeBytes} bytes. */
    private long readNumber(MemorySegment data, long offset, int sizeBytes) {
        long position = data.address() - address + Objects.checkFromIndexSize(offset, sizeBytes, data.byteSize());
        int blockOffset = (int) position & (getBlockBytes() - 1);
        if (blockOffset <= getBlockBytes() - Long.BYTES) {
            return (long) BitUtil.VH_LE_LONG.get(getVerifiedCopy(position >>> blockBits), blockOffset);
        }
        byte[] bytes = new byte[Long.BYTES];
        copyBytes(data, offset, bytes, sizeBytes);
        return (long) BitUtil.VH_LE_LONG.get(bytes, 0);
    }

    public byte[] copyRange(MemorySegment data, long start, long end) {
        Objects.checkFromToIndex(start, end, data.byteSize());
        byte[] bytes = new byte[Math.toIntExact(end - start)];
        copyBytes(data, start, bytes, bytes.length);
        return bytes;
    }

    /** Replaces the content of {@code destination} with bytes [start, end) of {@code data}. */
    public void copyRange(MemorySegment data, long start, long end, BytesRefBuilder destination) {
        Objects.checkFromToIndex(start, end, data.byteSize());
        destination.growNoCopy(Math.toIntExact(end - start));
        destination.setLength((int) (end - start));
        copyBytes(data, start, destination.bytes(), destination.length());
    }

    /** Copies {@code length} bytes to the start of {@code destination}. */
    public void copyBytes(MemorySegment data, long offset, byte[] destination, int length) {
        copyBytes(data, offset, destination, 0, length);
    }

    public void copyBytes(MemorySegment data, long offset, byte[] destination, int destinationOffset, int length) {
        if (blockBits == 0) {
            MemorySegment.copy(data, ValueLayout.JAVA_BYTE, offset, destination, destinationOffset, length);
            return;
        }
        long start = data.address() - address + Objects.checkFromIndexSize(offset, length, data.byteSize());
        for (int copiedBytes = 0, count; copiedBytes < length; copiedBytes += count) {
            long position = start + copiedBytes;
            int blockOffset = (int) position & (getBlockBytes() - 1);
            count = Math.min(length - copiedBytes, getBlockBytes() - blockOffset);
            System.arraycopy(
                    getVerifiedCopy(position >>> blockBits),
                    blockOffset,
                    destination,
                    destinationOffset + copiedBytes,
                    count);
        }
    }

    private byte[] getVerifiedCopy(long block) {
        // A cached copy must not hide a read after the last snapshot was closed.
        checkState(content.scope().isAlive(), "%s is closed", path);
        BlockCache cache = CACHES.get();
        long blockId = firstBlockId + block;
        int slot = (int) ((blockId * 0x9E3779B97F4A7C15L) >>> (Long.SIZE - CACHE_SLOT_BITS));
        if (cache.blockIds[slot] != blockId) {
            cache.blockIds[slot] = 0;
            copyBlock(block, cache.getBuffer(slot, getBlockBytes()));
            checkIntact();
            cache.blockIds[slot] = blockId;
        }
        return cache.buffers[slot];
    }

    /** Call it before reading {@code length} bytes from {@code offset} in place. It does not check the bounds of {@code data}. */
    public void verifyRange(MemorySegment data, long offset, long length) {
        if (blockBits != 0 && length > 0) {
            long start = data.address() - address + offset;
            long firstBlock = start >>> blockBits;
            long lastBlock = (start + length - 1) >>> blockBits;
            long endBlock = Math.min(lastBlock + 1, getBlockCount());
            VerifiedRead.recordBlocks(this, firstBlock, endBlock);
            if (firstBlock != lastBlock || Columns.getInt(epochs, firstBlock) != VerificationEpoch.getNumber()) {
                verifyBlocks(firstBlock, endBlock);
            }
        }
    }

    private void verifyBlocks(long firstBlock, long endBlock) {
        int epoch = VerificationEpoch.getNumber();
        long verifiedBytes = 0;
        for (long block = firstBlock; block < endBlock; block++) {
            if (Columns.getInt(epochs, block) != epoch) {
                verifyBlock(block);
                epochs.setAtIndex(Columns.INT, block, epoch);
                verifiedBytes += getBlockBytes();
            }
        }
        if (verifiedBytes > 0) {
            VerificationEpoch.recordVerifiedBytes(verifiedBytes);
        }
    }

    void checkUnmodifiedSince(long startNanos) {
        if (modifications.mayBeModifiedSince(startNanos)) {
            // Otherwise each file that was touched along with this one would fail another read.
            for (BlockVerifier file : BY_ADDRESS.values()) {
                var _ = file.modifications.mayBeModifiedSince(startNanos);
            }
            throw new DamagedBlockException(String.valueOf(path.getFileName()));
        }
    }

    void verifyBlock(long block) {
        copyBlock(block, getScratchBuffer());
        checkIntact();
    }

    /**
     * Verifies every block, for {@link #findDamage}. The file may be closed meanwhile, which ends the call.
     *
     * @param progressListener gets the number of bytes read since its last call, may block, and returns false to end the call
     */
    public void scrubFile(IntPredicate progressListener) {
        scrubBlocks(0, progressListener);
    }

    private void scrubBlocks(long firstBlock, IntPredicate progressListener) {
        try {
            for (long block = firstBlock; block < getBlockCount() && damagedOffset < 0; ) {
                long endBlock = Math.min(getBlockCount(), block + (PROGRESS_REPORT_BYTES >>> blockBits));
                if (!progressListener.test((int) (endBlock - block) * getBlockBytes())) {
                    return;
                }
                for (; block < endBlock && damagedOffset < 0; block++) {
                    copyBlock(block, getScratchBuffer());
                }
            }
        } catch (IllegalStateException failure) {
            if (content.scope().isAlive()) {
                throw failure;
            }
        }
    }

    /** Records any damage. The checksum is that of a copy, because a page fault that fails inside the CRC intrinsic ends the JVM. */
    @SuppressWarnings("ThreadPriorityCheck")
    private void copyBlock(long block, byte[] buffer) {
        long start = block << blockBits;
        int length = (int) Math.min(getBlockBytes(), content.byteSize() - start);
        try {
            // A failed copy must not leave an earlier copy of the same block.
            buffer[length - 1] ^= 1;
            MemorySegment.copy(content, ValueLayout.JAVA_BYTE, start, buffer, 0, length);
            CRC32C checksum = new CRC32C();
            checksum.update(buffer, 0, length);
            if ((int) checksum.getValue() != Columns.getInt(checksums, block)) {
                damagedOffset = start;
                // The JVM throws the error of a failed page fault asynchronously, at the latest after a native call.
                Thread.yield();
            }
        } catch (InternalError _) {
            damagedOffset = start;
        }
    }

    /** Returns null unless a read or a scrub has found damage. */
    public @Nullable DamagedBlockException findDamage() {
        long offset = damagedOffset;
        return offset < 0 ? null : new DamagedBlockException(String.valueOf(path.getFileName()), offset);
    }

    /** Returns the path at which the file was opened. */
    public Path getPath() {
        return path;
    }

    private void checkIntact() {
        DamagedBlockException damage = findDamage();
        if (damage != null) {
            throw damage;
        }
    }

    private byte[] getScratchBuffer() {
        return CACHES.get().getBuffer(1 << CACHE_SLOT_BITS, getBlockBytes());
    }

    private int getBlockBytes() {
        return 1 << blockBits;
    }

    long getBlockCount() {
        return checksums.byteSize() / Integer.BYTES;
    }
}
