package io.tidemark.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.cluster.Role;
import io.tidemark.api.proto.PartitionManifest;
import io.tidemark.api.proto.SegmentFile;
import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.integrity.VerifiedStore;
import io.tidemark.storage.ObjectStore;
import io.tidemark.testsupport.FakeController;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.zip.CRC32;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class UnusedCachesTest {
    @TempDir
    Path directory;

    private final FakeController controller = new FakeController(1, 1000);

    @ParameterizedTest
    @CsvSource({
        "indexer/0/a1-p0-1.text, false",
        "keyword-reader/segments/12/a1-p12-1.text, false",
        "keyword-reader/runs/0-3/run.text, false",
        "keyword-reader/previous-runs/0-1/run.text, false",
        "vector-reader/segments/0/a1-p0-1.vec, true",
        "indexer/objects/a1-p0-1.text, true",
        "raft/log-0/log_inprogress_0, true"
    })
    void deletesOnlyTheCachesOfOtherRoles(String relativePath, boolean isKept) throws IOException {
        Path file = directory.resolve(relativePath);
        MoreFiles.createParentDirectories(file);
        Files.createFile(file);

        new UnusedCaches(directory, Set.of(Role.VECTOR_READER), controller).deleteCaches(null);

        assertThat(Files.exists(file)).isEqualTo(isKept);
    }

    @Test
    void keepsTheNestedDataDirectoryOfAnotherNode() throws IOException {
        Path nested = directory.resolve("indexer/0");
        DataDirectory.lockDirectory(nested).close();

        new UnusedCaches(directory, Set.of(Role.BROKER), controller).deleteCaches(null);

        assertThat(nested).isNotEmptyDirectory();
    }

    @Test
    void deletesACacheBehindASymbolicLink(@TempDir Path otherDisk) throws IOException {
        Path file = Files.createFile(
                Files.createDirectories(otherDisk.resolve("segments/0")).resolve("a1-p0-1.text"));
        Files.createSymbolicLink(directory.resolve("keyword-reader"), otherDisk);

        new UnusedCaches(directory, Set.of(Role.BROKER), controller).deleteCaches(null);

        assertThat(file).doesNotExist();
    }

    /** No inventory has reported the loss. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void uploadsTheLastCopyOfAnObjectBeforeItDeletesTheCache(boolean isCorrupt) throws IOException {
        Path file = createCurrentCopy();
        ObjectStore store = ObjectStore.open(directory.resolve("store").toString());
        byte[] content = Files.readAllBytes(file);
        if (isCorrupt) {
            Files.write(directory.resolve("store/a1-p0-1.rows"), new byte[content.length]);
        }

        new UnusedCaches(directory, Set.of(Role.VECTOR_READER), controller)
                .deleteCaches(new VerifiedStore(store, controller));

        assertThat(directory.resolve("store/a1-p0-1.rows")).hasBinaryContent(content);
        assertThat(file).doesNotExist();
    }

    /** The segment is replaced after {@code fetchCount} fetches of the manifests, and the next fetch may fail. */
    @ParameterizedTest
    @CsvSource({"1, false", "2, false", "2, true"})
    void leavesNoObjectOfASegmentThatIsReplacedMeanwhile(int fetchCount, boolean failsOnce) throws IOException {
        Path file = createCurrentCopy();
        FakeController changingController = new FakeController(1, 1000) {
            private int callCount;

            @Override
            public CompletableFuture<List<PartitionManifest>> fetchManifests() {
                callCount++;
                if (callCount <= fetchCount) {
                    return controller.fetchManifests();
                }
                return failsOnce && callCount == fetchCount + 1
                        ? CompletableFuture.failedFuture(new TidemarkException(ErrorCode.UNAVAILABLE, "No leader"))
                        : CompletableFuture.completedFuture(List.of(
                                PartitionManifest.newBuilder().setVersion(100).build()));
            }
        };
        ObjectStore store = ObjectStore.open(directory.resolve("store").toString());

        new UnusedCaches(directory, Set.of(Role.VECTOR_READER), changingController)
                .deleteCaches(new VerifiedStore(store, controller));

        assertThat(directory.resolve("store/a1-p0-1.rows")).doesNotExist();
        assertThat(file).doesNotExist();
    }

    @Test
    void withoutAStoreKeepsACopyUntilItsSegmentIsReplaced() throws IOException {
        Path file = createCurrentCopy();
        Path replacedFile = Files.createFile(file.resolveSibling("a1-p0-0.rows"));
        UnusedCaches caches = new UnusedCaches(directory, Set.of(Role.BROKER), controller);
        controller.addReportContributor(caches::fillReport);
        assertThat(controller.buildReport().getCleanedTsMap().values()).containsExactly(0L);

        assertThat(caches.tryDeleteCaches(null)).isFalse();
        assertThat(file).exists();
        assertThat(replacedFile).doesNotExist();
        assertThat(controller.buildReport().getCleanedTsMap().values())
                .containsExactly(controller.getLatestCut().getTs());

        controller.setManifest(PartitionManifest.newBuilder());
        assertThat(caches.tryDeleteCaches(null)).isTrue();
        assertThat(file).doesNotExist();
        assertThat(controller.buildReport().getCleanedTsMap()).isEmpty();
    }

    private Path createCurrentCopy() throws IOException {
        CRC32 checksum = new CRC32();
        checksum.update(new byte[248]);
        byte[] content =
                ByteBuffer.allocate(256).putLong(248, checksum.getValue()).array();
        controller.setManifest(PartitionManifest.newBuilder()
                .addSegments(SegmentInfo.newBuilder()
                        .setName("a1-p0-1")
                        .addFiles(SegmentFile.newBuilder()
                                .setExtension("rows")
                                .setSizeBytes(content.length)
                                .setChecksum(checksum.getValue()))));
        return Files.write(
                Files.createDirectories(directory.resolve("keyword-reader/segments/0"))
                        .resolve("a1-p0-1.rows"),
                content);
    }
}
