package io.tidemark.verifier.history;

import io.tidemark.client.ChangesResponse.Change;
import io.tidemark.client.StoredDocument;
import io.tidemark.verifier.reference.ReferenceAnalyzer;
import io.tidemark.verifier.reference.ReferenceCollection;
import io.tidemark.verifier.reference.WriteResolver;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Runs checks against the reference at their snapshots. The reference scans every version that it holds, so a long
 * history is split into windows, each of which starts from the documents that are live at its beginning.
 */
final class SnapshotReplayer {
    private static final int WINDOW_CHANGE_COUNT = 5000;

    private final ReferenceAnalyzer analyzer;
    private final Map<String, Integer> textFieldWeights;
    private final NavigableMap<Long, List<Consumer<ReferenceCollection>>> checksByTs = new TreeMap<>();
    private final NavigableMap<Long, List<Consumer<WriteResolver>>> stateChecksByTs = new TreeMap<>();

    private record Window(List<Change> changes, List<Consumer<ReferenceCollection>> checks) {}

    SnapshotReplayer(ReferenceAnalyzer analyzer, Map<String, Integer> textFieldWeights) {
        this.textFieldWeights = textFieldWeights;
        this.analyzer = analyzer;
    }

    void addCheck(long snapshotTs, Consumer<ReferenceCollection> check) {
        checksByTs.computeIfAbsent(snapshotTs, _ -> new ArrayList<>()).add(check);
    }

    /** {@code check} receives a resolver that has applied exactly the writes of the snapshot. */
    void addStateCheck(long snapshotTs, Consumer<WriteResolver> check) {
        stateChecksByTs.computeIfAbsent(snapshotTs, _ -> new ArrayList<>()).add(check);
    }

    void runChecks(List<Change> changes) {
        List<Window> windows = new ArrayList<>();
        WriteResolver resolver = new WriteResolver();
        long startTs = Long.MIN_VALUE;
        for (int startIndex = 0; startTs < Long.MAX_VALUE; startIndex += WINDOW_CHANGE_COUNT) {
            int endIndex = Math.min(changes.size(), startIndex + WINDOW_CHANGE_COUNT);
            long endTs = endIndex < changes.size()
                    ? Math.max(startTs, changes.get(endIndex).commitTs())
                    : Long.MAX_VALUE;
            List<Change> windowChanges = new ArrayList<>();
            for (StoredDocument document : resolver.listDocuments()) {
                windowChanges.add(new Change(document.commitTs(), List.of(document.toDocument()), List.of()));
            }
            for (Change change : changes.subList(startIndex, endIndex)) {
                runStateChecksBefore(change.commitTs(), resolver);
                windowChanges.add(
                        new Change(change.commitTs(), resolver.resolveWrite(change.commitTs(), change.request())));
            }
            windows.add(new Window(
                    windowChanges,
                    checksByTs.subMap(startTs, endTs).values().stream()
                            .flatMap(List::stream)
                            .toList()));
            startTs = endTs;
        }
        runStateChecksBefore(Long.MAX_VALUE, resolver);
        windows.parallelStream().forEach(this::checkWindow);
    }

    private void runStateChecksBefore(long commitTs, WriteResolver resolver) {
        while (!stateChecksByTs.isEmpty() && stateChecksByTs.firstKey() < commitTs) {
            stateChecksByTs.pollFirstEntry().getValue().forEach(check -> check.accept(resolver));
        }
    }

    private void checkWindow(Window window) {
        ReferenceCollection reference = new ReferenceCollection(analyzer, textFieldWeights);
        window.changes().forEach(change -> reference.applyWrite(change.commitTs(), change.request()));
        window.checks().parallelStream().forEach(check -> check.accept(reference));
    }
}
