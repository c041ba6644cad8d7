package io.tidemark.controller.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.controller.proto.StateSnapshot;
import io.tidemark.testsupport.ExpectedFailure;
import org.junit.jupiter.api.Test;

class ObjectLedgerTest {
    @Test
    @ExpectedFailure(
            bug = "operator/k36_undeletable_keys_hide_garbage",
            message = "the key after 10,000 undeletable ones")
    void undeletableKeysHideNoOtherGarbage() {
        StateSnapshot.Builder snapshot = StateSnapshot.newBuilder();
        for (int index = 0; index <= 10_000; index++) {
            snapshot.addRetiredObjects(StateSnapshot.RetiredObject.newBuilder().setKey("key-" + index));
        }
        boolean isListed = new ObjectLedger(snapshot.build()).listGarbageKeys(1).contains("key-10000");
        assertThat(isListed).as("the key after 10,000 undeletable ones").isTrue();
    }
}
