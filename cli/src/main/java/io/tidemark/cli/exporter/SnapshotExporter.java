package io.tidemark.cli.exporter;

import io.tidemark.api.Limits;
import io.tidemark.client.CollectionInfo;
import io.tidemark.client.ScanRequest;
import io.tidemark.client.ScanResponse;
import io.tidemark.client.TidemarkClient;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Writes one snapshot of a collection as an export file. Any thread may read the document count. */
public final class SnapshotExporter {
    private static final Duration PIN_TTL = Duration.ofMinutes(2);
    private static final int PAGE_SIZE = 5000;

    private final TidemarkClient client;
    private final String collection;
    private final Consumer<String> warnings;
    private final AtomicLong documentCount = new AtomicLong();
    private long deleteCount;

    public SnapshotExporter(TidemarkClient client, String collection, Consumer<String> warnings) {
        this.client = client;
        this.collection = collection;
        this.warnings = warnings;
    }

    public long getDocumentCount() {
        return documentCount.get();
    }

    /** Returns the exported snapshot, and leaves {@code output} open. A null {@code snapshotTs} selects the newest. */
    public long writeSnapshot(@Nullable Long snapshotTs, OutputStream output, boolean isCompressed) throws IOException {
        CollectionInfo info = client.getCollection(collection);
        try (RenewedPin pin = new RenewedPin(client, snapshotTs, PIN_TTL, warnings)) {
            LineWriter writer = new LineWriter(output, isCompressed);
            writer.writeLines(Stream.of(ExportLine.ofHeader(new ExportLine.Header(
                    ExportLine.FORMAT_VERSION, collection, pin.getSnapshotTs(), info.toSettings()))));
            // Without the header, the output of an interrupted export would not show what it is.
            writer.flushLines();
            writePages(pin.getSnapshotTs(), writer);
            checkSettingsCurrent(info, pin.getSnapshotTs());
            writer.writeLines(
                    Stream.of(ExportLine.ofTrailer(new ExportLine.Trailer(documentCount.get(), deleteCount))));
            writer.flushLines();
            return pin.getSnapshotTs();
        }
    }

    /** The header has the settings of {@code exported}, which were read before the snapshot was chosen. */
    private void checkSettingsCurrent(CollectionInfo exported, long snapshotTs) {
        CollectionInfo current = client.getCollection(collection);
        if (current.identityTs() != exported.identityTs()) {
            throw new IllegalStateException(
                    "'" + collection + "' was replaced, or dropped and created again during the export");
        }
        if (current.publishedTs() != exported.publishedTs() && current.publishedTs() <= snapshotTs) {
            throw new IllegalStateException("'" + collection + "' was reindexed as the export began; repeat it");
        }
    }

    private void writePages(long snapshotTs, LineWriter writer) throws IOException {
        ScanRequest request = ScanRequest.DEFAULT
                .withSnapshotTs(snapshotTs)
                .withLimit(PAGE_SIZE)
                .withTimeoutMs(Limits.MAX_TIMEOUT_MS);
        for (ScanResponse page : client.scanPages(collection, request)) {
            writer.writeLines(Stream.concat(
                    page.documents().stream().map(ExportLine::ofDocument),
                    page.deletes().stream().map(ExportLine::ofDelete)));
            documentCount.addAndGet(page.documents().size());
            deleteCount += page.deletes().size();
        }
    }
}
