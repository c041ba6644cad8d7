package io.tidemark.verifier.reference;

import io.tidemark.client.Analyzer;
import io.tidemark.client.Document;
import io.tidemark.client.SearchRequest;
import io.tidemark.client.StoredDocument;
import io.tidemark.client.WriteRequest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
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
    private final ReferenceAnalyzer analyzer;
    private final Map<String, Integer> textFieldWeights;

    /** For each set of search fields, the leading rows of {@link #table} with only those fields. */
    private final Map<Set<String>, VersionTable> projectedTables = new HashMap<>();
    /** Set in an excerpt of a {@link StreamedReference}. */
    private final @Nullable QueryStatistics externalStatistics;

    public ReferenceCollection() {
        this(Analyzer.MULTILINGUAL);
    }

    public ReferenceCollection(Analyzer analyzer) {
        this(analyzer, Map.of());
    }

    public ReferenceCollection(Analyzer analyzer, Map<String, Integer> textFieldWeights) {
        this(ReferenceAnalyzer.selectLatest(analyzer), textFieldWeights);
    }

    public ReferenceCollection(ReferenceAnalyzer analyzer, Map<String, Integer> textFieldWeights) {
        this(analyzer, textFieldWeights, null);
    }

    ReferenceCollection(
            ReferenceAnalyzer analyzer,
            Map<String, Integer> textFieldWeights,
            @Nullable QueryStatistics externalStatistics) {
        this.textFieldWeights = Map.copyOf(textFieldWeights);
        this.externalStatistics = externalStatistics;
        this.analyzer = analyzer;
    }

    ReferenceAnalyzer getAnalyzer() {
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
        projectedTables.clear();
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
        VersionTable.Snapshot snapshot = request.searchFields() == null
                ? takeSnapshot(snapshotTs)
                : takeProjectedSnapshot(Set.copyOf(request.searchFields()), snapshotTs);
        Map<String, String> corrections = request.typos()
                ? new ReferenceTypos(ReferenceQuery.parseQuery(request, analyzer), snapshot, tokenIds, request.filter())
                        .findCorrections()
                : Map.of();
        return new ReferenceSearch(
                request,
                ReferenceQuery.parseQuery(request, analyzer, corrections),
                corrections,
                snapshot,
                tokenIds,
                externalStatistics);
    }

    private synchronized VersionTable.Snapshot takeSnapshot(long snapshotTs) {
        return table.takeSnapshot(snapshotTs);
    }

    private synchronized VersionTable.Snapshot takeProjectedSnapshot(Set<String> searchFields, long snapshotTs) {
        VersionTable projected = projectedTables.computeIfAbsent(searchFields, _ -> new VersionTable());
        // No document has a built-in embedding in such a search.
        byte[] zeroVector = ReferenceEmbedding.embedTokens(List.of());
        for (int row = projected.getRowCount(); row < table.getRowCount(); row++) {
            DocumentVersion version = table.getVersion(row).retainTexts(searchFields);
            int[] ids = encodeTokens(listWeightedTokens(Objects.requireNonNull(version.texts())));
            projected.appendVersion(version, ids, ids.length, zeroVector);
        }
        return projected.selectRows(table.takeSnapshot(snapshotTs).liveRows());
    }

    /** Repeats each field's tokens as often as its weight says. */
    private List<ReferenceToken> listWeightedTokens(Map<String, String> texts) {
        List<ReferenceToken> tokens = new ArrayList<>();
        texts.forEach((name, text) -> Collections.nCopies(
                        Objects.requireNonNull(textFieldWeights.get(name), () -> "Unknown text field " + name),
                        TokenCache.analyzeText(analyzer, text))
                .forEach(tokens::addAll));
        return tokens;
    }

    private int[] encodeTokens(List<ReferenceToken> tokens) {
        return tokens.stream()
                .mapToInt(token -> tokenIds.computeIfAbsent(token.term(), _ -> tokenCount.getAndIncrement()))
                .toArray();
    }

    private void applyUpsert(long commitTs, Document document) {
        Map<String, String> texts = document.texts();
        List<ReferenceToken> tokens =
                texts == null ? ReferenceTokenizer.analyzeText(analyzer, document.text()) : listWeightedTokens(texts);
        // The words of each field are consecutive somewhere among the tokens, so they preselect documents for a phrase.
        int positionCount =
                texts == null ? ReferenceToken.listPositionalTerms(tokens).size() : tokens.size();
        int[] ids = encodeTokens(tokens);
        byte[] vector = ReferenceEmbedding.embedTokens(
                ReferenceTokenizer.tokenizeText(texts == null ? document.text() : String.join("\n", texts.values())));
        // Equal values share one object, which saves memory and keeps filter scans in the cache.
        Map<String, Object> attributes = document.attributes().entrySet().stream()
                .collect(Collectors.toUnmodifiableMap(
                        Map.Entry::getKey, entry -> attributeValues.computeIfAbsent(entry.getValue(), value -> value)));
        DocumentVersion version = new DocumentVersion(
                document.id(), commitTs, document.text(), attributes, document.version(), document.vector(), texts);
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
