package io.tidemark.controller.retention;

import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.controller.catalog.MergeLineage;
import io.tidemark.node.Settings;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/**
 * Keeps the replaced segments that a running copy of the store may have listed, and that the log cannot rebuild. Such a copy
 * lacks their replacements. Nothing ends the hold early: erasures wait for it, and so do flushes on a full disk. Beyond
 * {@link Settings#MAX_DENSE_COPY_HOLD}, the indexers' {@code CheckpointHold} alone selects the held segments. See {@code
 * journal/slow-store-copy.md}.
 */
public record StoreCopyHold(HistoryRetention retention, Settings settings, long latestTs) {
    /** When a copy is restored, the log still has this much from before its start. */
    private static final long LOGGED_MICROS = TimeUnit.MICROSECONDS.convert(Settings.STORE_COPY_MARGIN);

    /** Returns the timestamp through which replaced segments are no longer held. */
    long computeReleasedTs() {
        return retention.computeRetentionLimit(
                latestTs, TimeUnit.MICROSECONDS.convert(settings.computeStoreCopyHold()));
    }

    public Set<String> listHeldSegments(MergeLineage lineage) {
        long afterTs = retention.computeRetentionLimit(
                latestTs, TimeUnit.MICROSECONDS.convert(settings.computeDenseCopyHold()));
        return lineage.listRecordsAfter(afterTs).stream()
                .flatMap(record -> record.getInputsList().stream()
                        .filter(input -> input.getAfterTs() < record.getTs() - LOGGED_MICROS))
                .map(SegmentInfo::getName)
                .collect(Collectors.toSet());
    }
}
