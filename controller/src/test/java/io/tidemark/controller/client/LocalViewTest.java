package io.tidemark.controller.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.proto.PartitionManifest;
import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.controller.proto.Genesis;
import io.tidemark.controller.proto.ViewUpdate;
import java.util.Collections;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class LocalViewTest {
    private final LocalView view =
            new LocalView(Genesis.newBuilder().setPartitionCount(2).build());

    @Test
    void reportsDamageUntilTheLastPartitionIsRepaired() {
        assertThat(applyManifest(0, 0)).isFalse();
        assertThat(applyManifest(0, 1)).isTrue();
        assertThat(applyManifest(1, 2)).isTrue();
        assertThat(applyManifest(0, 0)).isTrue();
        assertThat(applyManifest(1, 0)).isFalse();
    }

    /** Two loads of one cut have one {@code load_ts}, so a reader would take the first one's manifest for that of both. */
    @Test
    void showsNoManifestBetweenTwoChangesOfOneCut() {
        applyManifest(0, 0);
        ViewUpdate.Builder update = ViewUpdate.newBuilder();
        update.getCutBuilder().setPreviousTs(1).setTs(2);
        PartitionManifest.Builder manifest = PartitionManifest.newBuilder().setLoadTs(2);
        SegmentInfo first =
                SegmentInfo.newBuilder().setName("first").setKeyCount(1).build();
        SegmentInfo second =
                SegmentInfo.newBuilder().setName("second").setKeyCount(2).build();
        update.addManifests(manifest.addSegments(first));
        // These extend the time between the two changes of partition 0.
        update.addAllManifests(Collections.nCopies(
                1_000_000, PartitionManifest.newBuilder().setPartition(1).build()));
        update.addManifests(
                manifest.setSegments(0, first.toBuilder().clearKeyCount()).addSegments(second));

        CompletableFuture<Boolean> application = CompletableFuture.supplyAsync(() -> view.applyUpdate(update.build()));
        while (view.getManifest(0).getLoadTs() == 0 && !application.isDone()) {
            Thread.onSpinWait();
        }

        assertThat(view.getManifest(0).getSegmentsList()).containsExactly(first, second);
        assertThat(application.join()).isTrue();
    }

    /** Returns whether the view then reports damage. */
    private boolean applyManifest(int partition, int damageCount) {
        long previousTs = view.getLatestCut().getTs();
        ViewUpdate.Builder update = ViewUpdate.newBuilder();
        update.getCutBuilder().setPreviousTs(previousTs).setTs(previousTs + 1);
        PartitionManifest.Builder manifest = update.addManifestsBuilder().setPartition(partition);
        for (int index = 0; index < damageCount; index++) {
            manifest.addDamageBuilder().setSegmentName("segment-" + index);
        }
        view.applyUpdate(update.build());
        return view.mayHaveDamage();
    }
}
