package io.tidemark.index.io;

import static com.google.common.base.Preconditions.checkState;
import static io.tidemark.index.io.BlockChecksums.BLOCK_BITS;
import static io.tidemark.index.io.BlockChecksums.BLOCK_BYTES;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLongFieldUpdater;
import java.util.function.IntPredicate;
import java.util.zip.CRC32C;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;

/**
 * A file's image in anonymous memory. A block is read and verified by {@link #preloadFile} or at its first use, and stays until
 * {@link ResidentMemory} evicts it. Other blocks read as zeros, so every access goes through the methods of {@link MemoryReader}.
 * Those that copy need no {@link ProtectedRead}: they repeat the copy within one if a page of the file was released meanwhile.
 * Thread-safe. See journal/verify-once.md.
 */
public final class ResidentFile extends MemoryReader {
    /** A scrub sleeps after each report, and a wake-up costs more than verifying one block. */
    private static final int PROGRESS_REPORT_BYTES = 2 << 20;

    private static final int BUFFER_BYTES = 16 * BLOCK_BYTES;
    private static final int EXTENT_BYTES = Long.SIZE * BLOCK_BYTES;
    private static final ThreadLocal<byte[]> BUFFERS = ThreadLocal.withInitial(() -> new byte[BUFFER_BYTES]);
    private static final ConcurrentNavigableMap<Long, ResidentFile> BY_ADDRESS = new ConcurrentSkipListMap<>();
    private static final PagePool SMALL_FILE_POOL = new PagePool();
    private static final VarHandle WORDS = MethodHandles.arrayElementVarHandle(long[].class);
    private static final AtomicLongFieldUpdater<ResidentFile> RELEASE_COUNT =
            AtomicLongFieldUpdater.newUpdater(ResidentFile.class, "releaseCount");

    @SuppressWarnings("restricted") // The launcher enables native access.
    private static final MemorySegment ALL_MEMORY = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

    private final Path path;
    private final PositionalReader reader;
    private final MemorySegment checksums;
    /** Whole blocks, without a scope. */
    private final MemorySegment range;

    private final boolean isPooled;
    private final MemorySegment content;
    private final long address;
    private final Extent[] extents;
    /** A bit for each block that a new read may use, in one word for each extent. */
    private final long[] activeBlocks;

    /** Incremented after a block's bit is cleared, and before its page is released. */
    private volatile long releaseCount;

    /** Stands for all bits of {@link #activeBlocks}. It is cleared before the first of them, and never set again. */
    private volatile boolean isWhollyActive;

    private volatile long damagedOffset = -1;

    @SuppressWarnings("restricted") // The launcher enables native access.
    private ResidentFile(
            Path path, PositionalReader reader, BlockChecksums blockChecksums, boolean prefersPool, Arena arena) {
        this.path = path;
        this.reader = reader;
        long blockCount = blockChecksums.values.byteSize() / Integer.BYTES;
        checksums = arena.allocate(Columns.INT, blockCount).copyFrom(blockChecksums.values);
        extents = new Extent[Math.toIntExact(Math.ceilDiv(blockCount, Long.SIZE))];
        Arrays.setAll(extents, index -> new Extent(this, index));
        activeBlocks = new long[extents.length];
        MemorySegment pooledRange = prefersPool
                ? SMALL_FILE_POOL.tryAllocateRange(blockCount << BLOCK_BITS, ResidentMemory.computeMaxUnusedBytes())
                : null;
        isPooled = pooledRange != null;
        range = pooledRange != null ? pooledRange : AnonymousMemory.reserveRange(blockCount << BLOCK_BITS);
        address = range.address();
        content = range.reinterpret(blockChecksums.fileSizeBytes, arena, _ -> freeResources());
    }

    /** Opens the file until {@code arena} closes. It may be deleted meanwhile. */
    public static ResidentFile openFile(Path path, BlockChecksums checksums, Arena arena) throws IOException {
        return openFile(path, PositionalReader.openFile(path), checksums, arena);
    }

    /** As {@link #openFile}, followed by {@link #preloadFile}. A small file then shares huge pages with others. */
    public static ResidentFile openAndPreloadFile(Path path, BlockChecksums checksums, double budgetShare, Arena arena)
            throws IOException {
        boolean prefersPool = ResidentMemory.hasRoom(checksums.fileSizeBytes, budgetShare);
        ResidentFile file = openFile(path, PositionalReader.openFile(path), checksums, prefersPool, arena);
        file.preloadFile(budgetShare);
        return file;
    }

    /** Takes over {@code reader}. */
    static ResidentFile openFile(Path path, PositionalReader reader, BlockChecksums checksums, Arena arena) {
        return openFile(path, reader, checksums, /* prefersPool= */ false, arena);
    }

    private static ResidentFile openFile(
            Path path, PositionalReader reader, BlockChecksums checksums, boolean prefersPool, Arena arena) {
        ResidentFile file;
        try {
            file = new ResidentFile(path, reader, checksums, prefersPool, arena);
        } catch (RuntimeException | Error failure) {
            IOUtils.closeWhileHandlingException(reader);
            throw failure;
        }
        BY_ADDRESS.put(file.address, file);
        return file;
    }

    private void freeResources() {
        BY_ADDRESS.remove(address);
        for (Extent extent : extents) {
            extent.discardBlocks();
        }
        IOUtils.closeWhileHandlingException(reader);
        if (isPooled) {
            SMALL_FILE_POOL.freeRange(range, ResidentMemory.computeMaxUnusedBytes());
        } else {
            AnonymousMemory.freeRange(range);
        }
    }

    /** Compares addresses, because a view can have another scope. */
    static @Nullable ResidentFile findFile(MemorySegment slice) {
        Map.Entry<Long, ResidentFile> entry = slice.isNative() ? BY_ADDRESS.floorEntry(slice.address()) : null;
        return entry != null
                        && slice.address() - entry.getKey()
                                < entry.getValue().content.byteSize()
                ? entry.getValue()
                : null;
    }

    /** Returns the image, for slicing. */
    public MemorySegment getContent() {
        return content.asReadOnly();
    }

    /** Returns the path at which the file was opened. */
    public Path getPath() {
        return path;
    }

    /**
     * Loads all blocks, unless more than {@code budgetShare} of the {@link ResidentMemory} would then be in use. They are evicted
     * like any others. Call it before any read of the file.
     */
    public void preloadFile(double budgetShare) {
        long blockCount = checksums.byteSize() / Integer.BYTES;
        long sizeBytes = blockCount << BLOCK_BITS;
        if (!ResidentMemory.tryRecordLoad(sizeBytes, budgetShare)) {
            if (isPooled) {
                releasePages(0, blockCount);
            }
            return;
        }
        try {
            if (!isPooled) {
                AnonymousMemory.populatePages(range.asSlice(0, sizeBytes));
            }
            copyFromFile(0, blockCount);
        } catch (RuntimeException | Error failure) {
            releasePages(0, blockCount);
            ResidentMemory.recordEviction(sizeBytes);
            throw failure;
        }
        // Eviction can find an extent only after this write.
        isWhollyActive = true;
        for (int extent = 0; extent < extents.length; extent++) {
            extents[extent].addPreloadedBlocks(extent == extents.length - 1 ? -1L >>> -blockCount : -1L);
        }
    }

    @Override
    public long readLong(MemorySegment data, long offset) {
        if (isWhollyActive) {
            long value = ALL_MEMORY.get(Columns.LONG, getCheckedAddress(data, offset, Long.BYTES));
            if (isStillWhollyActive()) {
                return value;
            }
        }
        return readNumber(data, offset, Long.BYTES);
    }

    @Override
    public int readInt(MemorySegment data, long offset) {
        if (isWhollyActive) {
            int value = ALL_MEMORY.get(Columns.INT, getCheckedAddress(data, offset, Integer.BYTES));
            if (isStillWhollyActive()) {
                return value;
            }
        }
        return (int) readNumber(data, offset, Integer.BYTES);
    }

    /** The mask lets the compiler prove the bounds of {@link #ALL_MEMORY}. */
    private static long getCheckedAddress(MemorySegment data, long offset, int sizeBytes) {
        return (data.address() + Objects.checkIndex(offset, data.byteSize() - (sizeBytes - 1))) & (-1L >>> 2);
    }

    private boolean isStillWhollyActive() {
        VarHandle.acquireFence();
        return isWhollyActive;
    }

    private long readNumber(MemorySegment data, long offset, int sizeBytes) {
        long initialReleaseCount = releaseCount;
        if (isWordActive(getPosition(data, offset), sizeBytes)) {
            long value = sizeBytes == Long.BYTES ? data.get(Columns.LONG, offset) : data.get(Columns.INT, offset);
            if (hasNoReleaseSince(initialReleaseCount)) {
                return value;
            }
        }
        return loadNumber(data, offset, sizeBytes);
    }

    private long loadNumber(MemorySegment data, long offset, int sizeBytes) {
        try (var _ = ProtectedRead.beginReadWithoutWaiting()) {
            loadRange(data, offset, sizeBytes);
            return sizeBytes == Long.BYTES ? data.get(Columns.LONG, offset) : data.get(Columns.INT, offset);
        }
    }

    @Override
    public void copyBytes(MemorySegment data, long offset, byte[] destination, int destinationOffset, int length) {
        long start = getPosition(data, Objects.checkFromIndexSize(offset, length, data.byteSize()));
        long initialReleaseCount = releaseCount;
        activateRange(start, length);
        super.copyBytes(data, offset, destination, destinationOffset, length);
        if (!hasNoReleaseSince(initialReleaseCount)) {
            try (var _ = ProtectedRead.beginReadWithoutWaiting()) {
                activateRange(start, length);
                super.copyBytes(data, offset, destination, destinationOffset, length);
            }
        }
    }

    @Override
    public void copyWithoutLoading(MemorySegment data, long offset, byte[] destination, int length) {
        long start = getPosition(data, Objects.checkFromIndexSize(offset, length, data.byteSize()));
        if (isWhollyActive) {
            super.copyBytes(data, offset, destination, 0, length);
            if (isStillWhollyActive()) {
                return;
            }
        }
        for (int copiedBytes = 0, count; copiedBytes < length; copiedBytes += count) {
            long position = start + copiedBytes;
            int blockOffset = (int) position & (BLOCK_BYTES - 1);
            count = Math.min(length - copiedBytes, BUFFER_BYTES - blockOffset);
            byte[] buffer = readVerifiedBlocks(position - blockOffset, blockOffset + count);
            System.arraycopy(buffer, blockOffset, destination, copiedBytes, count);
        }
    }

    @Override
    public void loadRange(MemorySegment data, long offset, long length) {
        ProtectedRead read = ProtectedRead.getActiveRead();
        long start = getPosition(data, Objects.checkFromIndexSize(offset, length, data.byteSize()));
        activateRange(start, length);
        if (read.retainsBlocks() && length > 0) {
            long lastBlock = (start + length - 1) >>> BLOCK_BITS;
            for (long block = start >>> BLOCK_BITS; block <= lastBlock; block = findNextExtentStart(block)) {
                read.retainBlocks(extents[(int) (block >>> 6)], selectBlocks(block, lastBlock));
            }
        }
    }

    private static long findNextExtentStart(long block) {
        return (block | (Long.SIZE - 1)) + 1;
    }

    /** Returns the bits of the blocks from {@code block} through {@code lastBlock} in the extent of {@code block}. */
    private static long selectBlocks(long block, long lastBlock) {
        return (-1L << block) & (block >>> 6 == lastBlock >>> 6 ? -1L >>> ~lastBlock : -1L);
    }

    private void activateRange(long start, long length) {
        if (!isWhollyActive && length > 0) {
            activateBlocks(start, length);
        }
    }

    private void activateBlocks(long start, long length) {
        long lastBlock = (start + length - 1) >>> BLOCK_BITS;
        for (long block = start >>> BLOCK_BITS; block <= lastBlock; block = findNextExtentStart(block)) {
            int extent = (int) (block >>> 6);
            long blocks = selectBlocks(block, lastBlock);
            if ((blocks & ~getActiveBlocks(extent)) != 0) {
                ResidentMemory.restoreHeadroom();
                extents[extent].activateBlocks(blocks);
            }
        }
    }

    private long getPosition(MemorySegment data, long offset) {
        return data.address() - address + offset;
    }

    /** Returns false for a word in two blocks. */
    private boolean isWordActive(long position, int sizeBytes) {
        long block = position >>> BLOCK_BITS;
        return (position & (BLOCK_BYTES - 1)) <= BLOCK_BYTES - sizeBytes
                && ((getActiveBlocks((int) (block >>> 6)) >>> block) & 1) != 0;
    }

    private boolean hasNoReleaseSince(long initialReleaseCount) {
        VarHandle.acquireFence();
        return releaseCount == initialReleaseCount;
    }

    private long getActiveBlocks(int extent) {
        return (long) WORDS.getVolatile(activeBlocks, extent);
    }

    void setActiveBlocks(int extent, long blocks) {
        WORDS.setVolatile(activeBlocks, extent, blocks);
    }

    void clearActiveBlocks(int extent) {
        isWhollyActive = false;
        setActiveBlocks(extent, 0);
    }

    void copyFromFile(long firstBlock, long blockCount) {
        long end = Math.min(content.byteSize(), (firstBlock + blockCount) << BLOCK_BITS);
        for (long start = firstBlock << BLOCK_BITS; start < end; start += BUFFER_BYTES) {
            int length = (int) Math.min(BUFFER_BYTES, end - start);
            MemorySegment.copy(readVerifiedBlocks(start, length), 0, content, ValueLayout.JAVA_BYTE, start, length);
        }
    }

    void releasePages(long firstBlock, long blockCount) {
        RELEASE_COUNT.incrementAndGet(this);
        AnonymousMemory.releasePages(range.asSlice(firstBlock << BLOCK_BITS, blockCount << BLOCK_BITS));
    }

    /** Returns the thread's buffer with at least {@code minLength} bytes of the file, from the block boundary {@code start}. */
    private byte[] readVerifiedBlocks(long start, int minLength) {
        checkUsable();
        byte[] buffer = BUFFERS.get();
        int length = (int) Math.min((minLength + BLOCK_BYTES - 1) & -BLOCK_BYTES, content.byteSize() - start);
        try {
            reader.readBytes(start, buffer, length);
        } catch (IOException failure) {
            checkUsable();
            DamagedBlockException damage = recordDamage(start);
            damage.addSuppressed(failure);
            throw damage;
        }
        verifyBlocks(start, buffer, length);
        return buffer;
    }

    void verifyLoadedBlock(long block) {
        byte[] buffer = BUFFERS.get();
        long start = block << BLOCK_BITS;
        int length = (int) Math.min(BLOCK_BYTES, content.byteSize() - start);
        MemorySegment.copy(content, ValueLayout.JAVA_BYTE, start, buffer, 0, length);
        verifyBlocks(start, buffer, length);
    }

    private void verifyBlocks(long start, byte[] buffer, int length) {
        ResidentMemory.recordChecksum(length);
        for (int offset = 0; offset < length; offset += BLOCK_BYTES) {
            CRC32C checksum = new CRC32C();
            checksum.update(buffer, offset, Math.min(BLOCK_BYTES, length - offset));
            if ((int) checksum.getValue() != Columns.getInt(checksums, (start + offset) >>> BLOCK_BITS)) {
                throw recordDamage(start + offset);
            }
        }
    }

    /**
     * Verifies every block of the file and every loaded block, for {@link #findDamage}. The file may be closed meanwhile, which
     * ends the call.
     *
     * @param progressListener gets the number of bytes read until its next call, may block, and returns false to end the call
     */
    public void scrubFile(IntPredicate progressListener) {
        try {
            for (long start = 0; start < content.byteSize(); start += BUFFER_BYTES) {
                long remainingBytes = content.byteSize() - start;
                if (start % PROGRESS_REPORT_BYTES == 0
                        && !progressListener.test((int) Math.min(PROGRESS_REPORT_BYTES, remainingBytes))) {
                    return;
                }
                if (start % EXTENT_BYTES == 0) {
                    extents[(int) (start / EXTENT_BYTES)].scrubBlocks();
                }
                var _ = readVerifiedBlocks(start, (int) Math.min(BUFFER_BYTES, remainingBytes));
            }
        } catch (DamagedBlockException _) {
            // The damage is recorded.
        } catch (IllegalStateException failure) {
            if (content.scope().isAlive()) {
                throw failure;
            }
        }
    }

    private DamagedBlockException recordDamage(long offset) {
        damagedOffset = offset;
        return new DamagedBlockException(String.valueOf(path.getFileName()), offset);
    }

    /** Returns null unless a read or a scrub has found damage. */
    public @Nullable DamagedBlockException findDamage() {
        long offset = damagedOffset;
        return offset < 0 ? null : new DamagedBlockException(String.valueOf(path.getFileName()), offset);
    }

    void checkUsable() {
        checkState(content.scope().isAlive(), "%s is closed", path);
        DamagedBlockException damage = findDamage();
        if (damage != null) {
            throw damage;
        }
    }
}
