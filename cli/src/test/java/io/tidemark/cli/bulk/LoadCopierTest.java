package io.tidemark.cli.bulk;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tidemark.api.cluster.ClusterId;
import io.tidemark.api.proto.Collection;
import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.indexer.checkpoint.LoadCopy;
import io.tidemark.storage.BackupMarker;
import io.tidemark.storage.ObjectStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LoadCopierTest {
    @Test
    void aFailedOptionalCopyIsDeletedAndCausesOneWarning(@TempDir Path directory) throws IOException {
        ClusterId clusterId = ClusterId.fromCursorKey(ByteString.copyFromUtf8("key"));
        Collection collection = Collection.newBuilder().setId(1).setCreatedTs(1).build();
        SegmentInfo.Builder segment = SegmentInfo.newBuilder().setName("a1-p0-1");
        segment.addFilesBuilder().setExtension("rows").setSizeBytes(Long.BYTES);
        segment.addFilesBuilder().setExtension("text").setSizeBytes(Long.BYTES);
        String location = directory.resolve("backup").toString();
        List<String> messages = new ArrayList<>();
        try (ObjectStore store = ObjectStore.open(directory.resolve("store").toString());
                ObjectStore backup = ObjectStore.open(location)) {
            // An empty file with its checksum. The copy fails at the second object.
            Files.write(directory.resolve("store/a1-p0-1.rows"), new byte[Long.BYTES]);
            BackupMarker.writeMarker(backup, clusterId, directory);

            try (LoadCopier copier =
                    Objects.requireNonNull(LoadCopier.openCopier(location, true, clusterId, collection, directory))) {
                copier.tryCopySegment(store, 0, segment.build(), messages::add);
                copier.tryCopySegment(store, 1, segment.setName("a1-p1-1").build(), messages::add);
            }

            assertThat(messages).singleElement().asString().contains("take a backup afterwards", "a1-p0-1.text");
            assertThat(backup.listKeys("a1-")).isEmpty();
            assertThat(LoadCopy.listCopies(backup))
                    .extracting(LoadCopy::segmentName)
                    .containsExactly("probe");
        }
    }
}
