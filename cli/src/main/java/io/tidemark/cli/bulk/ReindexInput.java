package io.tidemark.cli.bulk;

import com.google.common.base.Stopwatch;
import io.tidemark.api.Limits;
import io.tidemark.api.proto.Collection;
import io.tidemark.api.proto.LoadStatus;
import io.tidemark.client.CollectionInfo;
import io.tidemark.client.ScanRequest;
import io.tidemark.client.ScanResponse;
import io.tidemark.client.StoredDocument;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.VersionedDelete;
import java.io.IOException;
import java.time.Duration;
import java.util.Locale;
import java.util.function.Consumer;
import tools.jackson.databind.JsonNode;

/** Loads a collection's snapshot at the creation of its copy, and then has a broker copy the later writes and switch. */
public record ReindexInput(TidemarkClient client, String collection, CollectionInfo original, Consumer<String> messages)
        implements LoadInput {
    private static final int PAGE_SIZE = 5000;
    private static final int ESTIMATED_ROW_BYTES = 16 << 10;
    private static final int MAX_SWITCH_ATTEMPT_COUNT = 20;

    /** After a round of this duration, a switch fits into the hold only by chance, and each attempt takes long. */
    private static final long SLOW_ROUND_MS = 750;

    private static final int MAX_SLOW_ATTEMPT_COUNT = 8;

    /** Limits the time in which the rounds reach the end of the feed, but stay too long for a switch. */
    private static final Duration CONVERGENCE_TIMEOUT = Duration.ofMinutes(10);

    /** Lets the delayed writes commit before the next attempt delays others. */
    private static final Duration SWITCH_RETRY_DELAY = Duration.ofSeconds(2);

    @Override
    public boolean isReindex() {
        return true;
    }

    /** Overestimates, so that only a small collection's rows stay on the local disk. */
    @Override
    public long estimateSizeBytes() {
        return original.documentCount() * ESTIMATED_ROW_BYTES;
    }

    @Override
    public void readRows(int inputIndex, Shuffle shuffle) throws IOException {
        // The copy has the settings of original, which would undo those of another reindex.
        CollectionInfo current = client.getCollection(collection);
        if (current.identityTs() != original.identityTs() || current.publishedTs() != original.publishedTs()) {
            throw new IOException(
                    "Collection '" + collection + "' was reindexed, dropped or replaced during the reindex");
        }
        Collection copy = shuffle.getCollection();
        ScanRequest request = ScanRequest.DEFAULT
                .withSnapshotTs(copy.getCreatedTs())
                .withLimit(PAGE_SIZE)
                .withTimeoutMs(Limits.MAX_TIMEOUT_MS);
        try (Shuffle.RowWriter writer = shuffle.openWriter()) {
            for (ScanResponse page : client.scanPages(collection, request)) {
                for (StoredDocument document : page.documents()) {
                    writer.addRow(0, document.commitTs(), DocumentEncoder.encodeUpsert(document.toDocument(), copy));
                }
                for (VersionedDelete delete : page.deletes()) {
                    writer.addDelete(0, delete.id(), delete.version());
                }
            }
        }
    }

    @Override
    public void preparePublication(LoadStatus status) throws IOException, InterruptedException {
        long throughTs = status.getCollection().getCreatedTs();
        int operationCount = 0;
        int attemptCount = 0;
        int slowAttemptCount = 0;
        Stopwatch sinceProgress = Stopwatch.createStarted();
        while (true) {
            JsonNode step = client.advanceReindex(status.getCollection().getName(), throughTs, operationCount);
            if (step.required("published_ts").longValue() != 0) {
                return;
            }
            throughTs = step.required("through_ts").longValue();
            operationCount = step.required("operation_count").intValue();
            messages.accept(String.format(
                    Locale.ROOT,
                    "The copy is %.1f s behind",
                    (step.required("latest_ts").longValue() - throughTs) / 1e6));
            if (step.required("held_writes").booleanValue()) {
                slowAttemptCount += step.required("round_ms").longValue() >= SLOW_ROUND_MS ? 1 : 0;
                if (++attemptCount == MAX_SWITCH_ATTEMPT_COUNT || slowAttemptCount == MAX_SLOW_ATTEMPT_COUNT) {
                    throw createSwitchFailure("interrupted " + attemptCount + " attempts to switch", step);
                }
                Thread.sleep(SWITCH_RETRY_DELAY);
            } else if (!step.required("reached_end").booleanValue()) {
                sinceProgress.reset().start();
            } else if (sinceProgress.elapsed().compareTo(CONVERGENCE_TIMEOUT) > 0) {
                throw createSwitchFailure(
                        "prevented a switch for " + CONVERGENCE_TIMEOUT.toMinutes() + " minutes", step);
            }
        }
    }

    private IOException createSwitchFailure(String cause, JsonNode step) {
        return new IOException(
                "Writes to '" + collection + "' " + cause + ". Copying the latest ones took "
                        + step.required("round_ms").longValue()
                        + " ms, and a switch delays writes for at most 1 s and a third of"
                        + " their timeout_ms. Raise that, lower their rate, or pause them if commits are slow, and repeat the command");
    }
}
