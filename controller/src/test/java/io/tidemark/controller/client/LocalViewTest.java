package io.tidemark.controller.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.proto.PartitionManifest;
import io.tidemark.controller.proto.Genesis;
import io.tidemark.controller.proto.ViewUpdate;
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
