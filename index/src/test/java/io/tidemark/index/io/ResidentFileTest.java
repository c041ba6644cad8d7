package io.tidemark.index.io;

import static io.tidemark.index.io.BlockChecksums.BLOCK_BYTES;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.testsupport.ExpectedFailure;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the reads of a file with an array of its bytes. */
class ResidentFileTest {
    private static final int SIZE_BYTES = 200 * BLOCK_BYTES + 13;
    private static final int THREAD_COUNT = 4;
    private static final int READ_COUNT = 5_000;

    private final long originalBudgetBytes = ResidentMemory.getBudgetBytes();
    private final byte[] expected = new byte[SIZE_BYTES];

    private Path path;

    @BeforeEach
    void writeFile(@TempDir Path directory) throws IOException {
        new Random(1).nextBytes(expected);
        path = Files.write(directory.resolve("file"), expected);
        ResidentMemory.setBudgetBytes(0);
        ResidentMemory.enforceBudget();
        ResidentMemory.setBudgetBytes(2L * SIZE_BYTES);
    }

    @AfterEach
    void restoreBudget() {
        ResidentMemory.setBudgetBytes(originalBudgetBytes);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 20, 150})
    void concurrentReadsAreExactDuringEviction(int budgetBlockCount) throws Exception {
        ResidentMemory.setBudgetBytes((long) budgetBlockCount * BLOCK_BYTES);
        try (Arena arena = Arena.ofShared();
                ExecutorService executor = Executors.newCachedThreadPool()) {
            ResidentFile file = openFile(arena);
            List<Future<?>> readers = new ArrayList<>();
            for (int seed = 0; seed < THREAD_COUNT; seed++) {
                Random random = new Random(seed);
                readers.add(executor.submit(() -> checkRandomReads(file, random, READ_COUNT)));
            }
            // These files are closed while their extents await release, and their addresses are reused.
            for (int seed = 0; seed < 50; seed++) {
                try (Arena shortArena = Arena.ofShared()) {
                    checkRandomReads(openFile(shortArena), new Random(seed), 20);
                }
            }
            for (Future<?> reader : readers) {
                reader.get();
            }
        }
        assertThat(ResidentMemory.getResidentBytes()).isZero();
    }

    @Test
    void blockThatSeveralReadsRetainCountsOnce() throws Exception {
        try (Arena arena = Arena.ofShared();
                ExecutorService executor = Executors.newSingleThreadExecutor()) {
            ResidentFile file = openFile(arena);
            try (var _ = ProtectedRead.beginRenewableRead()) {
                assertThat(retainBlocks(file, 0, 50)).isEqualTo(50);
                assertThat(retainBlocks(file, 0, 100)).isEqualTo(100);
                Future<Long> overlappingRead = executor.submit(() -> {
                    try (var _ = ProtectedRead.beginRenewableRead()) {
                        return retainBlocks(file, 20, 100);
                    }
                });
                assertThat(overlappingRead.get()).isEqualTo(120);
                assertThat(retainBlocks(file, 0, 1)).isEqualTo(100);
            }
            assertThat(ResidentMemory.getRetainedBytes()).isZero();
        }
    }

    /** Returns the number of blocks that all reads retain afterwards. */
    private static long retainBlocks(ResidentFile file, long firstBlock, long blockCount) {
        file.loadRange(file.getContent(), firstBlock * BLOCK_BYTES, blockCount * BLOCK_BYTES);
        ProtectedRead.advanceEpoch();
        ProtectedRead.renewRead();
        return ResidentMemory.getRetainedBytes() / BLOCK_BYTES;
    }

    @Test
    void concurrentReadsAreExactWhileAPreloadedFileIsEvicted() throws Exception {
        try (ExecutorService executor = Executors.newCachedThreadPool()) {
            for (int round = 0; round < 100; round++) {
                ResidentMemory.setBudgetBytes(2L * SIZE_BYTES);
                try (Arena arena = Arena.ofShared()) {
                    ResidentFile file = openFile(arena);
                    file.preloadFile(1);
                    assertThat(ResidentMemory.getResidentBytes()).isGreaterThan(SIZE_BYTES);
                    Random random = new Random(round);
                    CountDownLatch started = new CountDownLatch(1);
                    Future<?> reader = executor.submit(() -> {
                        started.countDown();
                        checkRandomReads(file, random, 200);
                    });
                    started.await();
                    ResidentMemory.setBudgetBytes(0);
                    ResidentMemory.enforceBudget();
                    reader.get();
                }
            }
        }
        assertThat(ResidentMemory.getResidentBytes()).isZero();
    }

    @Test
    void filesThatShareHugePagesAreExactDuringEvictionAndAfterTheirRangesAreReused() throws Exception {
        try (ExecutorService executor = Executors.newCachedThreadPool();
                Arena lasting = Arena.ofShared()) {
            ResidentMemory.setBudgetBytes(1L << 30);
            ResidentFile neighbor = ResidentFile.openAndPreloadFile(path, computeChecksums(lasting), 1, lasting);
            Set<Long> addresses = new HashSet<>();
            for (int round = 0; round < 50; round++) {
                ResidentMemory.setBudgetBytes(1L << 30);
                try (Arena arena = Arena.ofShared()) {
                    ResidentFile file = ResidentFile.openAndPreloadFile(path, computeChecksums(arena), 1, arena);
                    addresses.add(file.getContent().address());
                    Random random = new Random(round);
                    Future<?> reader = executor.submit(() -> {
                        checkRandomReads(file, random, 100);
                        checkRandomReads(neighbor, random, 100);
                    });
                    ResidentMemory.setBudgetBytes((long) (round % 3) * SIZE_BYTES);
                    ResidentMemory.enforceBudget();
                    reader.get();
                }
            }
            assertThat(addresses).hasSize(1);
            checkRandomReads(neighbor, new Random(0), 1000);
        }
        assertThat(ResidentMemory.getResidentBytes()).isZero();
    }

    @Test
    void preloadKeepsNothingOfAnOversizedOrDamagedFile() throws IOException {
        try (Arena arena = Arena.ofShared()) {
            ResidentFile file = openFile(arena);
            file.preloadFile(0.5);
            assertThat(ResidentMemory.getResidentBytes()).isZero();
            damageFile(SIZE_BYTES - 1);
            assertThatThrownBy(() -> file.preloadFile(1)).isInstanceOf(DamagedBlockException.class);
            assertThat(ResidentMemory.getResidentBytes()).isZero();
        }
    }

    @Test
    void damageDuringEvictionIsRefusedByEveryThread() throws Exception {
        ResidentMemory.setBudgetBytes(20L * BLOCK_BYTES);
        try (Arena arena = Arena.ofShared();
                ExecutorService executor = Executors.newCachedThreadPool()) {
            ResidentFile file = openFile(arena);
            List<Future<?>> readers = new ArrayList<>();
            for (int seed = 0; seed < THREAD_COUNT; seed++) {
                Random random = new Random(seed);
                readers.add(executor.submit(() -> checkRandomReads(file, random, 1_000 * READ_COUNT)));
            }
            checkRandomReads(file, new Random(THREAD_COUNT), 100);
            damageFile(SIZE_BYTES / 2);
            for (Future<?> reader : readers) {
                assertThatThrownBy(reader::get).hasCauseInstanceOf(DamagedBlockException.class);
            }
        }
    }

    @Test
    void evictionWaitsForARunningRead() throws IOException {
        ResidentMemory.setBudgetBytes(0);
        try (Arena arena = Arena.ofShared()) {
            ResidentFile file = openFile(arena);
            try (var _ = ProtectedRead.beginRead()) {
                try (var _ = ProtectedRead.beginRead()) {
                    file.loadRange(file.getContent(), 0, SIZE_BYTES);
                }
                ResidentMemory.restoreHeadroom();
                assertThat(Arrays.mismatch(file.getContent().toArray(JAVA_BYTE), expected))
                        .isEqualTo(-1);
            }
            ResidentMemory.restoreHeadroom();
            assertThat(ResidentMemory.getResidentBytes()).isZero();
        }
    }

    @Test
    void scanStaysWithinTheBudgetAndKeepsAFrequentlyUsedBlock() throws IOException {
        ResidentMemory.setBudgetBytes(150L * BLOCK_BYTES);
        try (Arena arena = Arena.ofShared()) {
            ResidentFile scanned = openFile(arena);
            ResidentFile frequent = openFile(arena);
            long frequentLoadedBytes = 0;
            for (long step = 0; step < 2_000; step++) {
                var _ = scanned.readInt(scanned.getContent(), step % 200 * BLOCK_BYTES);
                long loadedBytes = ResidentMemory.getLoadedBytes();
                var _ = frequent.readInt(frequent.getContent(), 0);
                frequentLoadedBytes += ResidentMemory.getLoadedBytes() - loadedBytes;
                assertThat(ResidentMemory.getResidentBytes()).isLessThanOrEqualTo(ResidentMemory.getBudgetBytes());
            }
            assertThat(frequentLoadedBytes).isEqualTo(BLOCK_BYTES);
        }
    }

    @Test
    void inPlaceReadRequiresAProtectedRead() throws IOException {
        try (Arena arena = Arena.ofShared()) {
            ResidentFile file = openFile(arena);
            assertThatThrownBy(() -> file.loadRange(file.getContent(), 0, 1)).hasMessageContaining("ProtectedRead");
        }
    }

    @Test
    void interruptNeitherFailsAReadNorClosesTheFile() throws IOException {
        try (Arena arena = Arena.ofShared()) {
            ResidentFile file = openFile(arena);
            Thread.currentThread().interrupt();
            try {
                checkRandomReads(file, new Random(1), 100);
            } finally {
                assertThat(Thread.interrupted()).isTrue();
            }
        }
    }

    @Test
    void readNeverSeesAWriteThatIsRevertedBeforeItEnds() throws IOException {
        try (Arena arena = Arena.ofShared();
                var _ = ProtectedRead.beginRead()) {
            ResidentFile file = openFile(arena);
            file.loadRange(file.getContent(), 0, 1);
            damageFile(0);
            byte value = file.getContent().get(JAVA_BYTE, 0);
            Files.write(path, expected);
            assertThat(value).isEqualTo(expected[0]);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void truncationIsRefused(boolean hasDescriptor) throws IOException {
        ResidentMemory.setBudgetBytes(0);
        try (Arena arena = Arena.ofShared()) {
            ResidentFile file = hasDescriptor
                    ? openFile(arena)
                    : ResidentFile.openFile(
                            path, new PositionalReader.MappingReader(path), computeChecksums(arena), arena);
            checkRandomReads(file, new Random(1), 100);
            ResidentMemory.enforceBudget();
            Files.write(path, new byte[0]);
            assertThatThrownBy(() -> file.readLong(file.getContent(), 0)).isInstanceOf(DamagedBlockException.class);
            assertThat(file.findDamage()).isNotNull();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void scrubFindsDamageOfALoadedBlock(boolean isInMemory) throws IOException {
        try (Arena arena = Arena.ofShared()) {
            ResidentFile file = openFile(arena);
            MemorySegment content = file.getContent();
            int offset = SIZE_BYTES - 1;
            assertThat(file.copyRange(content, offset, SIZE_BYTES)).containsExactly(expected[offset]);
            file.scrubFile(_ -> true);
            assertThat(file.findDamage()).isNull();
            if (isInMemory) {
                damageMemory(content, offset);
            } else {
                damageFile(offset);
            }
            file.scrubFile(_ -> true);
            assertThat(file.findDamage()).isNotNull();
            if (isInMemory) {
                assertThatThrownBy(() -> file.copyRange(content, offset, SIZE_BYTES))
                        .isInstanceOf(DamagedBlockException.class);
            }
        }
    }

    @Test
    @ExpectedFailure(bug = "n15_resident_block_changes_in_ram", message = "a byte that changed in RAM")
    void readDetectsAByteThatChangedInMemory() throws IOException {
        try (Arena arena = Arena.ofShared()) {
            ResidentFile file = openFile(arena);
            MemorySegment content = file.getContent();
            assertThat(file.copyRange(content, 0, 1)).containsExactly(expected[0]);
            damageMemory(content, 0);
            try {
                assertThat(file.copyRange(content, 0, 1))
                        .as("a byte that changed in RAM")
                        .containsExactly(expected[0]);
            } catch (DamagedBlockException _) {
                assertThat(file.findDamage()).isNotNull();
            }
        }
    }

    @SuppressWarnings("restricted")
    private void damageMemory(MemorySegment content, int offset) {
        MemorySegment.ofAddress(content.address() + offset).reinterpret(1).fill((byte) ~expected[offset]);
    }

    private void checkRandomReads(ResidentFile file, Random random, int readCount) {
        MemorySegment content = file.getContent();
        MemorySegment model = MemorySegment.ofArray(expected);
        for (int read = 0; read < readCount; read++) {
            // Most reads start near a block boundary, and some cover several extents.
            int offset = Math.clamp(
                    (long) random.nextInt(202) * BLOCK_BYTES + random.nextInt(-16, 16), 0, SIZE_BYTES - Long.BYTES);
            int length =
                    Math.min(SIZE_BYTES - offset, random.nextInt((random.nextInt(50) == 0 ? 140 : 3) * BLOCK_BYTES));
            byte[] actual = new byte[length];
            switch (random.nextInt(3)) {
                case 0 -> file.copyBytes(content, offset, actual, length);
                case 1 -> file.copyWithoutLoading(content, offset, actual, length);
                default -> {
                    try (var _ = ProtectedRead.beginRead()) {
                        file.loadRange(content, offset, length);
                        MemorySegment.copy(content, JAVA_BYTE, offset, actual, 0, length);
                    }
                }
            }
            assertThat(Arrays.mismatch(actual, 0, length, expected, offset, offset + length))
                    .isEqualTo(-1);
            assertThat(file.readLong(content, offset)).isEqualTo(model.get(Columns.LONG, offset));
            assertThat(file.readInt(content, offset)).isEqualTo(model.get(Columns.INT, offset));
        }
    }

    private ResidentFile openFile(Arena arena) throws IOException {
        return ResidentFile.openFile(path, computeChecksums(arena), arena);
    }

    private BlockChecksums computeChecksums(Arena arena) {
        BlockChecksums checksums = new BlockChecksums(SIZE_BYTES, arena);
        checksums.addChunk(ByteBuffer.wrap(expected));
        return checksums;
    }

    private void damageFile(int offset) throws IOException {
        try (FileChannel channel = FileChannel.open(path, StandardOpenOption.WRITE)) {
            channel.write(ByteBuffer.wrap(new byte[] {(byte) ~expected[offset]}), offset);
        }
    }
}
