package io.tidemark.benchmarks.replay;

import io.tidemark.benchmarks.workload.NdjsonReader;
import io.tidemark.benchmarks.workload.Workload;
import io.tidemark.client.Document;
import java.util.Arrays;
import java.util.Objects;
import java.util.stream.LongStream;

/**
 * A workload's files, with the number of the pass appended to each new text from the second pass on. Otherwise a repeated upsert would
 * mostly carry the text that its document already has, which costs a server less. An upsert that keeps the loaded text still keeps it.
 */
public final class RevisingSource extends WorkloadFiles {
    private final long[] loadedFingerprints;

    public RevisingSource(Workload workload) {
        super(workload);
        LongStream.Builder fingerprints = LongStream.builder();
        NdjsonReader.forEachRecord(
                workload.getLoadFile(),
                Workload.LoadLine.class,
                line -> fingerprints.add(computeFingerprint(line.collection(), line.id(), line.text())));
        loadedFingerprints = fingerprints.build().sorted().toArray();
    }

    @Override
    public Workload.WriteLine readWrite() {
        int pass = getCompletedWritePassCount();
        Workload.WriteLine write = super.readWrite();
        return new Workload.WriteLine(
                write.collection(),
                write.upserts().stream()
                        .map(document -> reviseDocument(write.collection(), document, pass))
                        .toList(),
                write.deletes(),
                write.readYourWrite());
    }

    private Document reviseDocument(String collection, Document document, int pass) {
        if (pass == 0
                || Arrays.binarySearch(
                                loadedFingerprints, computeFingerprint(collection, document.id(), document.text()))
                        >= 0) {
            return document;
        }
        return new Document(
                document.id(),
                document.text() + " " + pass,
                document.attributes(),
                document.version(),
                document.vector());
    }

    private static long computeFingerprint(String collection, String id, String text) {
        return ((long) Objects.hash(collection, id) << Integer.SIZE) + text.hashCode();
    }
}
