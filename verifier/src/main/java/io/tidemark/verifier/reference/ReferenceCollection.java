package io.tidemark.verifier.reference;

import io.tidemark.client.Analyzer;
import io.tidemark.client.Document;
import io.tidemark.client.SearchRequest;
import io.tidemark.client.StoredDocument;
import io.tidemark.client.WriteRequest;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Every version of every document of one collection. Writes may be applied in any order and from any thread, so those
 * with versions or patches, whose effect depends on the order, must first pass through a {@link WriteResolver}.
 */
public final class ReferenceCollection {
    private static final int NO_ROW = -1;

    /** A node of an id's history, newest first. A delete has no row. */
    private static final class Operation {
        final long commitTs;
        int row;

        @Nullable
        Operation previous;

        Operation(long commitTs, int row, @Nullable Operation previous) {
            this.commitTs = commitTs;
            this.row = row;
            this.previous = previous;
        }
    }

    private final Map<String, Integer> tokenIds = new ConcurrentHashMap<>();
    private final AtomicInteger tokenCount = new AtomicInteger();
    private final Map<Object, Object> attributeValues = new ConcurrentHashMap<>();
    private final Map<String, Operation> histories = new HashMap<>();
    private VersionTable table = new VersionTable();
    private final Analyzer analyzer;
    /** Set in an excerpt of a {@link StreamedReference}. */
    private final @Nullable QueryStatistics externalStatistics;

    public ReferenceCollection() {
        this(Analyzer.MULTILINGUAL);
    }

    public ReferenceCollection(Analyzer analyzer) {
        this(analyzer, null);
    }

    ReferenceCollection(Analyzer analyzer, @Nullable QueryStatistics externalStatistics) {
        this.externalStatistics = externalStatistics;
        this.analyzer = analyzer;
    }

    Analyzer getAnalyzer() {
        return analyzer;
    }

    /** Records a committed write, which must be applied once. Snapshots that hold it are right once this returns. */
    public void applyWrite(long commitTs, WriteRequest write) {
        write.upserts().forEach(document -> applyUpsert(commitTs, document));
        write.deletes().forEach(id -> insertOperation(id, commitTs, NO_ROW));
    }

    /** Frees the versions that only snapshots below {@code horizonTs} hold. No search or write may run, or use such a timestamp later. */
    public synchronized void discardHistory(long horizonTs) {
        VersionTable retained = new VersionTable();
        int[] newRows = table.copyRows(horizonTs, retained);
        table = retained;
        for (Operation newest : histories.values()) {
            for (Operation operation = newest; operation != null; operation = operation.previous) {
                operation.row = operation.row == NO_ROW ? NO_ROW : newRows[operation.row];
                operation.previous = operation.commitTs > horizonTs ? operation.previous : null;
            }
        }
    }

    /** Returns the version of {@code id} that is live at {@code snapshotTs}, or null. */
    public synchronized @Nullable StoredDocument getDocument(String id, long snapshotTs) {
        int row = findRow(id, snapshotTs);
        return row == NO_ROW ? null : table.getVersion(row).toStoredDocument();
    }

    /** Returns the row of {@code id} that is live at {@code snapshotTs}, or a negative number. */
    synchronized int findRow(String id, long snapshotTs) {
        Operation operation = histories.get(id);
        while (operation != null && operation.commitTs > snapshotTs) {
            operation = operation.previous;
        }
        return operation == null ? NO_ROW : operation.row;
    }

    public int countDocuments(long snapshotTs) {
        return takeSnapshot(snapshotTs).liveRows().length;
    }

    /** Prepares the exact answer to {@code request} at {@code snapshotTs}, from the writes applied so far. */
    public ReferenceSearch search(SearchRequest request, long snapshotTs) {
        return new ReferenceSearch(
                request,
                ReferenceQuery.parseQuery(request, analyzer),
                takeSnapshot(snapshotTs),
                tokenIds,
                externalStatistics);
    }

    private synchronized VersionTable.Snapshot takeSnapshot(long snapshotTs) {
        return table.takeSnapshot(snapshotTs);
    }

    private void applyUpsert(long commitTs, Document document) {
        List<ReferenceToken> tokens = ReferenceTokenizer.analyzeText(analyzer, document.text());
        int positionCount = ReferenceToken.listPositionalTerms(tokens).size();
        int[] ids = tokens.stream()
                .mapToInt(token -> tokenIds.computeIfAbsent(token.term(), _ -> tokenCount.getAndIncrement()))
                .toArray();
        byte[] vector = ReferenceEmbedding.embedTokens(ReferenceTokenizer.tokenizeText(document.text()));
        // Equal values share one object, which saves memory and keeps filter scans in the cache.
        Map<String, Object> attributes = document.attributes().entrySet().stream()
                .collect(Collectors.toUnmodifiableMap(
                        Map.Entry::getKey, entry -> attributeValues.computeIfAbsent(entry.getValue(), value -> value)));
        DocumentVersion version = new DocumentVersion(
                document.id(), commitTs, document.text(), attributes, document.version(), document.vector());
        synchronized (this) {
            insertOperation(document.id(), commitTs, table.appendVersion(version, ids, positionCount, vector));
        }
    }

    private synchronized void insertOperation(String id, long commitTs, int row) {
        Operation later = null;
        Operation earlier = histories.get(id);
        while (earlier != null && earlier.commitTs > commitTs) {
            later = earlier;
            earlier = earlier.previous;
        }
        Operation operation = new Operation(commitTs, row, earlier);
        if (earlier != null && earlier.row != NO_ROW) {
            table.setEndTs(earlier.row, commitTs);
        }
        if (later == null) {
            histories.put(id, operation);
        } else {
            later.previous = operation;
            if (row != NO_ROW) {
                table.setEndTs(row, later.commitTs);
            }
        }
    }
}
