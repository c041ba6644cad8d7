package io.tidemark.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Random;
import java.util.SequencedSet;
import org.junit.jupiter.api.Test;

class CatchUpSchedulerTest {
    private static final int ENTRY_BYTES = 32 << 10;
    private static final int ENTRY_COUNT = 20_000;
    private static final int CACHED_ENTRY_COUNT = 500;
    private static final int STREAM_COUNT = 133;

    private final SequencedSet<Long> cachedIndexes = new LinkedHashSet<>();
    private int loadCount;

    private final class SimulatedStream implements CatchUpScheduler.LaggingStream {
        private long position;

        SimulatedStream(long position) {
            this.position = position;
        }

        @Override
        public long getPosition() {
            return position;
        }

        @Override
        public boolean sendCatchUpPage(int maxLoadBytes) {
            for (int loadedBytes = 0; loadedBytes < maxLoadBytes && position < ENTRY_COUNT; position++) {
                if (!cachedIndexes.contains(position)) {
                    loadCount++;
                    loadedBytes += ENTRY_BYTES;
                }
                cachedIndexes.addLast(position);
                if (cachedIndexes.size() > CACHED_ENTRY_COUNT) {
                    cachedIndexes.removeFirst();
                }
            }
            return position < ENTRY_COUNT;
        }
    }

    @Test
    void scatteredStreamsShareLoadsAndAdvanceInEveryRound() {
        CatchUpScheduler scheduler = new CatchUpScheduler();
        List<SimulatedStream> streams = new Random(1)
                .longs(STREAM_COUNT, 0, ENTRY_COUNT)
                .mapToObj(SimulatedStream::new)
                .toList();
        streams.forEach(scheduler::addStream);

        for (boolean hasStreams = true; hasStreams; ) {
            List<Long> positions =
                    streams.stream().map(SimulatedStream::getPosition).toList();
            hasStreams = scheduler.runRound();
            for (int index = 0; index < STREAM_COUNT; index++) {
                assertThat(streams.get(index).position)
                        .isGreaterThanOrEqualTo(Math.min(ENTRY_COUNT, positions.get(index) + 1));
            }
        }

        assertThat(streams).allMatch(stream -> stream.position == ENTRY_COUNT);
        // Independent streams would load an entry about STREAM_COUNT / 2 times.
        assertThat(loadCount).isLessThan(3 * ENTRY_COUNT);
    }
}
