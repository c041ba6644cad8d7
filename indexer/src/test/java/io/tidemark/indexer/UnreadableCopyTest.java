package io.tidemark.indexer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tidemark.api.cluster.SegmentObject;
import io.tidemark.api.proto.BeginAttempt;
import io.tidemark.api.proto.Command;
import io.tidemark.api.proto.SegmentFile;
import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.index.segment.SegmentFiles;
import io.tidemark.indexer.fake.FakeCluster;
import io.tidemark.indexer.fake.FaultyStore;
import io.tidemark.indexer.store.SegmentCache;
import io.tidemark.integrity.CacheUploader;
import io.tidemark.integrity.VerifiedStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.CRC32;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The cached copy is a directory with the object's size: it opens, and every read fails. */
class UnreadableCopyTest {
    @TempDir
    Path directory;

    private final StateMachineController controller = new StateMachineController(1);
    private VerifiedStore store;
    private SegmentCache cache;
    private SegmentInfo segment;
    private Path copyPath;
    private Path objectPath;

    @BeforeEach
    void createUnreadableCopy() throws IOException {
        store = new VerifiedStore(new FakeCluster(directory, controller).store, controller);
        cache = new SegmentCache(directory.resolve("cache"), store);
        copyPath = Files.createDirectories(cache.getDirectory(0).resolve("a1-p0-0.rows"));
        ByteBuffer content = ByteBuffer.allocate((int) Files.size(copyPath));
        assumeTrue(content.capacity() >= 80, "an empty directory is smaller than a segment file's header and footer");
        var checksum = new CRC32();
        checksum.update(content.array(), 0, content.capacity() - Long.BYTES);
        content.putLong(content.capacity() - Long.BYTES, checksum.getValue());
        objectPath = Files.write(directory.resolve("store/a1-p0-0.rows"), content.array());
        segment = SegmentInfo.newBuilder()
                .setName("a1-p0-0")
                .addFiles(SegmentFile.newBuilder()
                        .setExtension("rows")
                        .setSizeBytes(content.capacity())
                        .setChecksum(checksum.getValue()))
                .build();
    }

    private void readSegment() throws IOException {
        var _ = cache.readSegments(0, List.of(segment), List.of(), () -> {
            SegmentFiles.verifyFiles(cache.getDirectory(0), segment, List.of());
            return segment;
        });
    }

    @Test
    void retryDownloadsAnUnreadableCopyAgain() throws IOException {
        assertThatIOException().isThrownBy(this::readSegment);
        readSegment();
        assertThat(copyPath).hasSameBinaryContentAs(objectPath);
    }

    @Test
    void verificationAfterATaskDeletesAnUnreadableCopy() {
        var object = new SegmentObject(0, segment.getName(), segment.getFiles(0));
        assertThatIOException().isThrownBy(() -> cache.verifyCopies(List.of(object)));
        assertThat(copyPath).doesNotExist();
    }

    @Test
    void keepsAnUnreadableCopyOfAMissingObject() throws IOException {
        Files.delete(objectPath);
        assertThatIOException().isThrownBy(this::readSegment);
        assertThat(copyPath).exists();
    }

    @Test
    void nodeWithAnUnreadableCopyStopsOfferingARepair() throws IOException {
        controller
                .submitCommand(Command.newBuilder()
                        .setBeginAttempt(BeginAttempt.getDefaultInstance())
                        .build())
                .join();
        Command.Builder flush = Command.newBuilder();
        flush.getEditManifestsBuilder()
                .addEditsBuilder()
                .setAttemptId(1)
                .setFlushedTs(2)
                .addAddedSegments(segment.toBuilder().setThroughTs(1))
                .addAddedSegments(
                        segment.toBuilder().setName("a1-p0-1").setAfterTs(1).setThroughTs(2));
        controller.submitCommand(flush.build()).join();
        // The second segment's copy is readable, and stays on offer because its uploads fail.
        Files.move(objectPath, copyPath.resolveSibling("a1-p0-1.rows"));
        ((FaultyStore) store.getObjectStore()).isUploadFailing = true;
        store.checkObjects(SegmentObject.listObjects(controller.getManifest(0)), _ -> {});
        assertThat(controller.getManifest(0).getDamageList()).hasSize(2);

        try (var uploader = new CacheUploader(store, controller, directory.resolve("cache"), () -> IntStream.of(0))) {
            uploader.start();
            FakeCluster.AWAIT.untilAsserted(
                    () -> assertThat(listRepairableSegments()).containsExactly("a1-p0-1"));
        }
        assertThat(copyPath).exists();
    }

    private List<String> listRepairableSegments() {
        return controller.getStatus().join().getNodes(0).getReport().getRepairableSegmentsList();
    }
}
