package io.tidemark.indexer;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.cluster.DamagedSegment;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A reader has a copy of every damaged segment but never uploads it, as at the old location of a store. */
class UnusableCacheTest extends RepairFixture {
    @Test
    void aRestoreDoesNotWaitForTheReader() throws Exception {
        controller.addReportContributor(report -> DamagedSegment.listSegments(controller)
                .forEach(segment -> report.addRepairableSegments(segment.info().getName())));
        cluster.writeRecords(300);
        startIndexer();
        waitUntilMerged();
        Map<Path, byte[]> copy = copyStore();
        truncateLog();
        mergeSegment(listSegments().getFirst());
        wipeIndexer();
        restoreStore(copy);
        startIndexer();

        verifyRepair();
        assertThat(controller.getManifest(0).getDetectedDamageCount()).isPositive();
    }
}
