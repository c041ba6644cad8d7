package io.tidemark.controller.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.controller.proto.StateSnapshot;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ObjectLedgerTest {
    @Test
    void undeletableKeysHideNoOtherGarbage() {
        StateSnapshot.Builder snapshot = StateSnapshot.newBuilder();
        for (int index = 0; index < 30_000; index++) {
            snapshot.addRetiredObjects(StateSnapshot.RetiredObject.newBuilder().setKey("key-" + index));
        }
        ObjectLedger ledger = new ObjectLedger(snapshot.build());
        Set<String> listedKeys = new HashSet<>();
        for (long throughTs = 1; throughTs <= 40; throughTs++) {
            List<String> page = ledger.listGarbageKeys(throughTs);
            assertThat(page).hasSize(10_000);
            listedKeys.addAll(page);
        }
        assertThat(listedKeys.size())
                .as("the keys that are listed while none is deleted")
                .isEqualTo(30_000);
    }
}
