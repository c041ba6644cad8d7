package io.tidemark.verifier.history;

import io.tidemark.client.ChangesResponse.Change;
import io.tidemark.client.WriteRequest;
import io.tidemark.verifier.reference.ReferenceCollection;
import java.util.ArrayList;
import java.util.HashMap;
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

    private final NavigableMap<Long, List<Consumer<ReferenceCollection>>> checksByTs = new TreeMap<>();

    private record Window(List<Change> changes, List<Consumer<ReferenceCollection>> checks) {}

    void addCheck(long snapshotTs, Consumer<ReferenceCollection> check) {
        checksByTs.computeIfAbsent(snapshotTs, _ -> new ArrayList<>()).add(check);
    }

    void runChecks(List<Change> changes) {
        List<Window> windows = new ArrayList<>();
        Map<String, Change> liveVersions = new HashMap<>();
        long startTs = Long.MIN_VALUE;
        for (int startIndex = 0; startTs < Long.MAX_VALUE; startIndex += WINDOW_CHANGE_COUNT) {
            int endIndex = Math.min(changes.size(), startIndex + WINDOW_CHANGE_COUNT);
            long endTs = endIndex < changes.size()
                    ? Math.max(startTs, changes.get(endIndex).commitTs())
                    : Long.MAX_VALUE;
            List<Change> windowChanges = new ArrayList<>(liveVersions.values());
            for (Change change : changes.subList(startIndex, endIndex)) {
                windowChanges.add(change);
                change.deletes().forEach(liveVersions::remove);
                change.upserts()
                        .forEach(document -> liveVersions.put(
                                document.id(), new Change(change.commitTs(), List.of(document), List.of())));
            }
            windows.add(new Window(
                    windowChanges,
                    checksByTs.subMap(startTs, endTs).values().stream()
                            .flatMap(List::stream)
                            .toList()));
            startTs = endTs;
        }
        windows.parallelStream().forEach(SnapshotReplayer::checkWindow);
    }

    private static void checkWindow(Window window) {
        ReferenceCollection reference = new ReferenceCollection();
        for (Change change : window.changes()) {
            reference.applyWrite(change.commitTs(), new WriteRequest(change.upserts(), change.deletes()));
        }
        window.checks().parallelStream().forEach(check -> check.accept(reference));
    }
}
