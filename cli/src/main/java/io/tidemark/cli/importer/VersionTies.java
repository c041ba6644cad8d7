package io.tidemark.cli.importer;

import io.tidemark.client.StoredDocument;
import io.tidemark.client.VersionedDelete;
import io.tidemark.client.WriteRequest;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rows whose date is finer than their version, a millisecond, and whose id already has that version. The cluster
 * cannot tell which of the two changes is later, so such a row fails the import unless its effect is stored, or another
 * row of this import is known to be later (see journal/import-microsecond-versions.md). Thread-safe; the calls for one id
 * must come in input order.
 */
final class VersionTies {
    /** Forgetting a row can cause a refusal, but never a wrong result. */
    private static final int MAX_REMEMBERED_COUNT = 200_000;

    /** Its version shows a later import that the collection's dates have fractions. A row's version can be replaced. */
    private static final VersionedDelete PRECISION_RECORD = new VersionedDelete("_tidemark_import_finer_dates", 1);

    /** @param isConfirmed false while the id is known to be deleted, but not at which version */
    private record Tie(Operation.Rank rank, String location, InputPosition batchStart, boolean isConfirmed) {}

    private final StoredCollection collection;
    /** For recent ids, the row of this import that the collection has. */
    private final SequencedMap<String, Operation.Rank> storedRanks = new LinkedHashMap<>();

    /** The ids in {@link #storedRanks} whose row only equals the stored content, which may have a later date. */
    private final Set<String> contentMatchedIds = new HashSet<>();

    private final Map<String, Tie> ties = new HashMap<>();

    /** Once set, a date without a fraction is exact: its source omits a fraction of zero. */
    private volatile boolean hasFinerDates;

    /** As {@link #hasFinerDates}, for the collection's versions. Guarded by this. */
    private boolean hasStoredFractions;

    /** {@link #hasStoredFractions} covers the commits through this timestamp. Guarded by this. */
    private long scannedTs;

    private volatile boolean hasCommittedPrecisionRecord;

    VersionTies(StoredCollection collection) {
        this.collection = collection;
    }

    private static boolean hasFraction(@Nullable Long versionMs) {
        return versionMs != null && versionMs % 1_000 != 0;
    }

    /** The {@link #PRECISION_RECORD} precedes the row that needs it, so any scan after that row's commit finds it. */
    private synchronized boolean mayHaveFinerDate(StoredDocument stored) {
        if (!hasStoredFractions && stored.commitTs() > scannedTs) {
            long latestTs = collection.getLatestTs();
            try (Stream<Long> versions = collection.scanVersions()) {
                hasStoredFractions = versions.anyMatch(VersionTies::hasFraction);
            }
            scannedTs = latestTs;
        }
        return hasStoredFractions;
    }

    private static boolean needsPrecisionRecord(List<Operation> operations) {
        return operations.stream()
                .anyMatch(operation -> hasFinerDate(operation)
                        && !hasFraction(operation.document().version()));
    }

    /** Returns the write that must precede {@code operations} if a finer date would be stored as a whole second. */
    Optional<WriteRequest> createPrecisionRequest(List<Operation> operations) {
        return hasCommittedPrecisionRecord || !needsPrecisionRecord(operations)
                ? Optional.empty()
                : Optional.of(WriteRequest.ofDeletes(List.of()).plusVersionedDeletes(List.of(PRECISION_RECORD)));
    }

    private static boolean hasFinerDate(Operation operation) {
        return Objects.requireNonNullElse(operation.versionNanos(), 0) > 0;
    }

    /** Must precede the batch of {@code operation}. */
    void recordPrecision(Operation operation) {
        if (hasFinerDate(operation)) {
            hasFinerDates = true;
        }
    }

    private boolean hasExactDate(Operation operation) {
        return operation.versionNanos() != null || hasFinerDates;
    }

    private boolean mayHaveExactDate(Operation operation) {
        return operation.hasDateVersion() || hasFinerDates;
    }

    /** Returns the batch's operations without the deletes that could remove a later change of their millisecond. */
    List<Operation> selectSafeOperations(Batch batch) {
        Map<String, StoredDocument> storedById = collection.getDocumentsById(
                batch.listOperations().stream()
                        .filter(operation -> operation.isDelete() && mayHaveExactDate(operation))
                        .toList(),
                request -> request.withMinTs(collection.getLatestTs()).withFields(List.of()));
        return batch.listOperations().stream()
                .filter(operation ->
                        !operation.isDelete() || admitDelete(operation, storedById.get(operation.getId()), batch))
                .toList();
    }

    private synchronized boolean admitDelete(Operation delete, @Nullable StoredDocument stored, Batch batch) {
        Operation.Rank rank = delete.getRank();
        if (rank == null) {
            return true;
        }
        Operation.Rank storedRank = storedRanks.get(delete.getId());
        if (storedRank != null && storedRank.version() == rank.version()) {
            if (storedRank.isAbove(rank)) {
                return false;
            }
            if (!contentMatchedIds.contains(delete.getId())) {
                return true;
            }
        }
        if (stored != null && delete.hasVersionOf(stored) && (hasExactDate(delete) || mayHaveFinerDate(stored))) {
            addTie(delete.getId(), new Tie(rank, delete.formatLocation(), batch.getStart(), true));
            return false;
        }
        return true;
    }

    /** @param versionsById the versions of the live documents at {@code commitTs} */
    void addCommit(Batch batch, List<Operation> operations, long commitTs, Map<String, StoredDocument> versionsById) {
        if (needsPrecisionRecord(operations)) {
            hasCommittedPrecisionRecord = true;
        }
        Map<String, StoredDocument> contentsById = collection.getDocumentsById(
                operations.stream()
                        .filter(operation -> {
                            StoredDocument stored = versionsById.get(operation.getId());
                            return hasExactDate(operation)
                                    && stored != null
                                    && stored.commitTs() != commitTs
                                    && operation.hasVersionOf(stored);
                        })
                        .toList(),
                request -> request.withSnapshotTs(commitTs));
        for (Operation operation : operations) {
            StoredDocument content = contentsById.get(operation.getId());
            StoredDocument stored = versionsById.get(operation.getId());
            boolean isStored = operation.isDelete()
                    ? stored == null
                    : operation.hasVersionOf(stored)
                            && (content == null || content.toDocument().equals(operation.document()));
            if (isStored) {
                addStoredRow(operation, stored != null && stored.commitTs() != commitTs);
            } else if (stored == null || content != null) {
                addSkippedRow(operation, batch, stored != null);
            }
        }
    }

    private synchronized void addStoredRow(Operation operation, boolean isContentMatch) {
        Operation.Rank rank = operation.getRank();
        Tie tie = ties.get(operation.getId());
        if (tie != null && rank != null && !tie.rank().isAbove(rank)) {
            ties.remove(operation.getId());
        }
        if (rank != null && mayHaveExactDate(operation)) {
            Operation.Rank previousRank = storedRanks.get(operation.getId());
            if (!isContentMatch) {
                contentMatchedIds.remove(operation.getId());
            } else if (previousRank == null || previousRank.version() != rank.version()) {
                contentMatchedIds.add(operation.getId());
            }
            storedRanks.merge(operation.getId(), rank, (earlier, later) -> later.isAbove(earlier) ? later : earlier);
            if (storedRanks.size() > MAX_REMEMBERED_COUNT) {
                contentMatchedIds.remove(storedRanks.sequencedKeySet().removeFirst());
            }
        }
    }

    private synchronized void addSkippedRow(Operation operation, Batch batch, boolean isLive) {
        Operation.Rank rank = operation.getRank();
        Operation.Rank storedRank = storedRanks.get(operation.getId());
        if (rank != null && rank.nanos() > 0 && (storedRank == null || rank.isAbove(storedRank))) {
            addTie(operation.getId(), new Tie(rank, operation.formatLocation(), batch.getStart(), isLive));
        }
    }

    private void addTie(String id, Tie tie) {
        ties.merge(id, tie, (earlier, later) -> later.rank().isAbove(earlier.rank()) ? later : earlier);
    }

    /** Returns the position that a checkpoint must not pass, so that a resumed import finds the same ties. */
    Optional<InputPosition> findFirstPosition() {
        return findFirstTie().map(Tie::batchStart);
    }

    private synchronized Optional<Tie> findFirstTie() {
        return ties.values().stream()
                .min(Comparator.comparingLong(tie -> tie.batchStart().rowCount()));
    }

    /** Throws {@link ImportException} if a tie remains. No batch may be in flight. */
    void checkResult() {
        Map<String, Long> deleteVersions = new HashMap<>();
        if (!ties.values().stream().allMatch(Tie::isConfirmed)) {
            collection.scanDeletes(delete -> {
                if (ties.containsKey(delete.id())) {
                    deleteVersions.put(delete.id(), delete.version());
                }
            });
        }
        synchronized (this) {
            ties.entrySet()
                    .removeIf(entry -> !entry.getValue().isConfirmed()
                            && !Objects.equals(
                                    deleteVersions.get(entry.getKey()),
                                    entry.getValue().rank().version()));
        }
        findFirstTie().ifPresent(tie -> {
            throw new ImportException(
                    tie.location(),
                    "the id already has other content with a version in the same millisecond, and versions keep no"
                            + " finer digits. Rows not imported for this cause: " + ties.size()
                            + ". Remove such a row to keep the stored content, or add 1 ms to its date to apply it");
        });
    }
}
