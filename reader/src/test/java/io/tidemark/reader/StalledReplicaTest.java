package io.tidemark.reader;

import static io.tidemark.indexer.fake.FakeCluster.AWAIT;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.cluster.Role;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class StalledReplicaTest extends ReaderFixture {
    @Test
    void manifestsDoNotHideAStalledLogSubscription() throws Exception {
        ReaderConnection reader = startReader(Role.KEYWORD_READER);
        cluster.log.isDeliveryPaused = true;
        long flushedTs = cluster.log.getLatestTs() + 60_000_000;
        for (int partition : cluster.listPartitions()) {
            cluster.controller.setManifest(
                    cluster.controller.getManifest(partition).toBuilder().setFlushedTs(flushedTs));
        }
        reader.waitUntilApplied(cluster.listPartitions(), flushedTs);

        assertThat(cluster.controller.buildReport().getProgressList())
                .isNotEmpty()
                .allMatch(progress -> progress.getAppliedTs() < flushedTs);
    }

    @Test
    void reportsItsPartitionsWhileItCannotDownloadTheirNewSegments() throws Exception {
        startIndexer();
        startReader(Role.KEYWORD_READER);
        cluster.store.isDownloadFailing = true;
        checkReportUntilDownloadsSucceed();
    }

    @Test
    void reportsThePartitionsThatItCannotLoad() throws Exception {
        startIndexer();
        AWAIT.until(() -> {
            cluster.writeRecords(10);
            return cluster.listPartitions().stream()
                    .allMatch(partition ->
                            cluster.controller.getManifest(partition).getSegmentsCount() > 0);
        });
        cluster.store.isDownloadFailing = true;
        startLoadingReader(Role.KEYWORD_READER, cluster.listPartitions());
        checkReportUntilDownloadsSucceed();
    }

    private void checkReportUntilDownloadsSucceed() {
        AWAIT.pollInterval(Duration.ofMillis(500)).untilAsserted(() -> {
            cluster.writeRecords(10);
            assertThat(cluster.controller.buildReport().getStalledPartitionsList())
                    .containsExactlyInAnyOrder(0, 1, 2);
        });

        assertThat(cluster.controller.buildReport().getLoadingPartitionsList()).isEmpty();
        cluster.store.isDownloadFailing = false;
        AWAIT.until(() -> cluster.controller.buildReport().getStalledPartitionsCount() == 0);
    }
}
