package io.tidemark.controller.sequencer;

import io.tidemark.api.cluster.RunningTime;
import io.tidemark.api.proto.Epoch;
import io.tidemark.api.proto.TimestampRange;
import io.tidemark.controller.proto.StateSnapshot;
import java.util.ArrayList;
import java.util.List;

/** The skips of the timestamps, which count against no retention. */
public final class SkipLog {
    private static final int MAX_SKIP_COUNT = 1024;

    private List<TimestampRange> skips;
    /** True if {@link #skips} is the one sum that entries without {@code records_skips} keep. */
    private boolean isSummed;

    public SkipLog(StateSnapshot snapshot) {
        isSummed = snapshot.getResumedTs() != 0;
        skips = isSummed
                ? List.of(createRange(snapshot.getResumedTs() - snapshot.getSkippedMicros(), snapshot.getResumedTs()))
                : snapshot.getView().getEpochHistory().getSkipsList();
    }

    public RunningTime getRunningTime() {
        return new RunningTime(skips);
    }

    /** Returns the list for the views, which is empty while only the sum is known. */
    public List<TimestampRange> listRecordedSkips() {
        return isSummed ? List.of() : skips;
    }

    /** Records that timestamps jump from {@code fromTs} to {@code toTs}. */
    public void recordSkip(long fromTs, long toTs) {
        List<TimestampRange> extended = new ArrayList<>(skips);
        extended.add(createRange(fromTs, toTs));
        while (extended.size() > MAX_SKIP_COUNT) {
            TimestampRange oldest = extended.removeFirst();
            extended.set(0, sumSkips(oldest, extended.getFirst()));
        }
        skips = List.copyOf(extended);
    }

    /** The rule under which the skip of an entry without {@code records_skips} was first applied. */
    public void addSkipToSum(long fromTs, long toTs, long longestRetentionMicros) {
        TimestampRange skip = createRange(fromTs, toTs);
        skips = List.of(isBeforeSummedSkip(fromTs - longestRetentionMicros) ? sumSkips(skips.getLast(), skip) : skip);
        isSummed = true;
    }

    /** If true, the sum may lack skips that precede {@code ts}. */
    public boolean isBeforeSummedSkip(long ts) {
        return isSummed && ts < skips.getLast().getBeforeTs();
    }

    /** Starts the list with the sum, and with the earlier skips that {@code epochs} show. Does nothing once it has started. */
    public void startRecording(List<Epoch> epochs) {
        if (isSummed) {
            TimestampRange sum = skips.getLast();
            List<TimestampRange> known = new ArrayList<>();
            epochs.stream()
                    .filter(epoch -> epoch.getResumedTs() != 0 && epoch.getAfterTs() < sum.getAfterTs())
                    .map(epoch -> createRange(epoch.getAfterTs(), Math.min(epoch.getResumedTs(), sum.getAfterTs())))
                    .forEach(known::add);
            known.add(sum);
            skips = List.copyOf(known);
            isSummed = false;
        }
    }

    public void writeSnapshot(StateSnapshot.Builder snapshot) {
        if (isSummed) {
            TimestampRange sum = skips.getLast();
            snapshot.setResumedTs(sum.getBeforeTs()).setSkippedMicros(sum.getBeforeTs() - sum.getAfterTs());
        }
    }

    /** The timestamps between the two skips then seem younger than they are, which expires nothing early. */
    private static TimestampRange sumSkips(TimestampRange earlier, TimestampRange later) {
        return createRange(later.getAfterTs() - (earlier.getBeforeTs() - earlier.getAfterTs()), later.getBeforeTs());
    }

    private static TimestampRange createRange(long afterTs, long beforeTs) {
        return TimestampRange.newBuilder()
                .setAfterTs(afterTs)
                .setBeforeTs(beforeTs)
                .build();
    }
}
