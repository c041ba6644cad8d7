package io.tidemark.reader;

import static io.tidemark.indexer.fake.FakeCluster.AWAIT;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.cluster.Role;
import io.tidemark.index.segment.MergePolicy;
import io.tidemark.index.segment.Retention;
import io.tidemark.indexer.fake.FakeCluster;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DamagedMappingTest extends ReaderFixture {
    private long snapshotTs;
    private ReaderConnection reader;

    @BeforeEach
    void loadSegments() throws Exception {
        snapshotTs = cluster.writeRecords(300);
        startIndexer();
        cluster.waitUntilFlushed();
        AWAIT.until(() -> cluster.listPartitions().stream()
                .allMatch(partition -> MergePolicy.selectMerge(
                                cluster.controller.getManifest(partition).getSegmentsList(), Retention.KEEP_ALL)
                        .isEmpty()));
        stopNodes();
        reader = startReader(Role.KEYWORD_READER);
        cluster.store.downloadCount.set(0);
    }

    @Test
    void scrubsAnOpenFileThatIsUnlinked() throws Exception {
        Path file = findFile(".text");
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
            Files.delete(file);
            channel.write(ByteBuffer.wrap("damage".getBytes(StandardCharsets.UTF_8)), 70);
        }
        verifyReload();
    }

    @ParameterizedTest
    @ValueSource(strings = {".rows", ".keyword"})
    void refusesAQueryOfATruncatedFileAsUnavailable(String suffix) throws Exception {
        try (FileChannel channel = FileChannel.open(findFile(suffix), StandardOpenOption.WRITE)) {
            channel.truncate(0);
        }
        // A scrub pass can reload the partition first.
        assertThat(reader.sendRequest(createCountRequest(snapshotTs))
                        .join()
                        .getFailure()
                        .getCode())
                .isIn("unavailable", "");
        verifyReload();
    }

    private void verifyReload() throws Exception {
        AWAIT.until(() -> cluster.store.downloadCount.get() > 0);
        reader.waitUntilApplied(cluster.listPartitions(), cluster.writeRecords(1));
        verifyKeywordLane(reader, snapshotTs);
    }

    private Path findFile(String suffix) throws Exception {
        return FakeCluster.listFiles(directory.resolve("keyword-reader/keyword-reader/segments")).stream()
                .filter(path ->
                        path.toString().endsWith(suffix) && !path.toString().endsWith("-history" + suffix))
                .findFirst()
                .orElseThrow();
    }
}
