package io.tidemark.controller.retention;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.proto.SetPin;
import io.tidemark.controller.proto.StateSnapshot;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PinLimitTest {
    private final HistoryRetention retention = new HistoryRetention(StateSnapshot.getDefaultInstance());

    @Test
    void keyKeepsItsReservedPinsWhileAnotherHasTheMaximum() {
        IntStream.range(0, 10_000).forEach(index -> createPin(index, "-first"));

        IntStream.range(0, 100).forEach(index -> createPin(index, "-second"));

        for (String ownerSuffix : new String[] {"-first", "-second", ""}) {
            assertThatThrownBy(() -> createPin(10_000, ownerSuffix)).hasMessageContaining("maximum of 10000 pins");
        }
    }

    private void createPin(int index, String ownerSuffix) {
        retention.setPin(
                SetPin.newBuilder()
                        .setPinId(index + ownerSuffix)
                        .setOwnerSuffix(ownerSuffix)
                        .setSnapshotTs(1)
                        .setTtlMs(1000)
                        .build(),
                1,
                0);
    }
}
