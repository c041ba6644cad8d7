package io.tidemark.cli.recovery;

import io.tidemark.api.proto.Collection;
import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.cli.exporter.ExportLine;
import io.tidemark.client.Document;
import io.tidemark.client.Json;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;

/** What a salvage omits from one collection. A file is created at its first line, and only its owner can read it. */
final class SalvageReport implements Closeable {
    private final Path directory;
    private final ExportLine.Header header;
    private final List<String> findings = new ArrayList<>();
    private @Nullable LineFile lostIds;
    private @Nullable LineFile uncertainDocuments;
    private long lostIdCount;
    private long uncertainDocumentCount;

    SalvageReport(Path directory, ExportLine.Header header) {
        this.directory = directory;
        this.header = header;
    }

    void addFinding(String line) {
        findings.add(line);
    }

    /** The rows of a published collection may be copies, whose original writes precede their segment's range. */
    void addLostRange(int partition, SegmentInfo segment, Collection collection) {
        boolean mayHaveCopies = segment.getAfterTs() < collection.getPublishedTs();
        long throughTs =
                mayHaveCopies ? Math.max(segment.getThroughTs(), collection.getPublishedTs()) : segment.getThroughTs();
        findings.add("Lost: the writes to partition " + partition + " after commit_ts "
                + CollectionRecovery.formatTs(mayHaveCopies ? 0 : segment.getAfterTs()) + " through "
                + CollectionRecovery.formatTs(throughTs) + ", with their ids and versions."
                + " Until they are sent again, an older upsert can apply to those ids");
        if (mayHaveCopies) {
            findings.add("Possibly lost: all " + (collection.getLoadedTs() == 0 ? "copied" : "bulk-loaded")
                    + " rows of partition " + partition
                    + " from before the collection got its name; send their source again");
        }
    }

    void addLostId(String id) throws IOException {
        if (lostIds == null) {
            lostIds = new LineFile("lost-ids");
        }
        lostIds.writeLine(Map.of("id", id));
        lostIdCount++;
    }

    void addUncertainDocument(Document document) throws IOException {
        if (uncertainDocuments == null) {
            uncertainDocuments = new LineFile("uncertain");
            uncertainDocuments.writeLine(Map.of("tidemark_export", header));
        }
        uncertainDocuments.writeLine(document);
        uncertainDocumentCount++;
    }

    boolean hasFindings() {
        return !findings.isEmpty() || lostIds != null || uncertainDocuments != null;
    }

    /** Makes the files durable, and returns one line for each finding. */
    List<String> finishReport() throws IOException {
        List<String> lines = new ArrayList<>(findings);
        if (lostIds != null) {
            lines.add("Lost: the text of " + lostIdCount
                    + " documents, or the effect of their last write. Their ids are in " + lostIds.finishFile());
        }
        if (uncertainDocuments != null) {
            uncertainDocuments.writeLine(
                    Map.of("tidemark_export_end", new ExportLine.Trailer(uncertainDocumentCount, 0)));
            lines.add("Omitted: " + uncertainDocumentCount
                    + " documents that a lost write may have replaced or deleted. They are in the export file "
                    + uncertainDocuments.finishFile());
        }
        return lines;
    }

    /** Deletes the files unless they are finished. */
    @Override
    public void close() throws IOException {
        IOUtils.close(lostIds, uncertainDocuments);
    }

    private final class LineFile implements Closeable {
        private final Path path;
        private final FileOutputStream file;
        private final OutputStream output;
        private boolean isFinished;

        LineFile(String kind) throws IOException {
            path = Files.createTempFile(
                    Files.createDirectories(directory), header.collection() + "-" + kind + "-", ".jsonl");
            file = new FileOutputStream(path.toFile());
            output = new BufferedOutputStream(file);
        }

        void writeLine(Object value) throws IOException {
            output.write(Json.MAPPER.writeValueAsBytes(value));
            output.write('\n');
        }

        Path finishFile() throws IOException {
            output.flush();
            file.getFD().sync();
            IOUtils.fsync(directory, true);
            isFinished = true;
            return path;
        }

        @Override
        public void close() throws IOException {
            file.close();
            if (!isFinished) {
                Files.deleteIfExists(path);
            }
        }
    }
}
