package io.tidemark.broker.write;

import com.google.common.base.Stopwatch;
import com.google.protobuf.ByteString;
import io.tidemark.api.CollectionNames;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.cluster.ControllerClient;
import io.tidemark.api.log.LogClient.Change;
import io.tidemark.api.log.LogClient.ChangePage;
import io.tidemark.api.proto.Collection;
import io.tidemark.api.proto.Command;
import io.tidemark.api.proto.CommandResult;
import io.tidemark.api.proto.HistoryPosition;
import io.tidemark.api.proto.HoldWrites;
import io.tidemark.api.proto.Operation;
import io.tidemark.api.proto.PublishCollection;
import io.tidemark.broker.admission.MemoryBudget.Reservation;
import io.tidemark.broker.catalog.CollectionService;
import io.tidemark.broker.catalog.Commands;
import io.tidemark.broker.catalog.Futures;
import io.tidemark.broker.search.DocumentService;
import io.tidemark.broker.search.ReadOpener;
import io.tidemark.broker.snapshot.SnapshotRequest;
import io.tidemark.query.Deadline;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * One request's part of a reindex's catch-up. Each round reads the changed ids from the original's feed, and writes their current
 * states to the copy. A step first fences all earlier ones, so an older state never overwrites a newer one, and any step can be
 * repeated. See {@code journal/reindex.md}.
 */
public final class ReindexStep {
    private static final int MAX_ROUND_REQUEST_COUNT = 5000;

    /** A step starts no further round after this time. */
    private static final Duration CATCH_UP_DURATION = Duration.ofSeconds(1);

    /** A step starts no further record of a round after this time, so that it can return its position. */
    private static final Duration MAX_COPY_DURATION = Duration.ofSeconds(10);

    private static final Duration MAX_HOLD = Duration.ofSeconds(1);

    /** Writes are held only after a round that was this short, or that had one record and so cannot get shorter. */
    private static final Duration MAX_LAST_ROUND = MAX_HOLD.multipliedBy(3).dividedBy(4);

    public record Services(
            ControllerClient controller,
            CollectionService collections,
            WriteService writes,
            DocumentService documents,
            ReadOpener opener) {}

    /** The copy has every write through {@code throughTs}, and the first {@code operationCount} operations of the next. */
    public record Position(long throughTs, int operationCount) {}

    /**
     * @param roundDuration that of the last whole round before the hold
     * @param hasReachedEnd whether the last round copied all writes that preceded it
     * @param publishedTs 0 if the copy is still hidden
     */
    public record Result(
            Position position,
            long latestTs,
            Duration roundDuration,
            boolean hasReachedEnd,
            boolean hasHeldWrites,
            long publishedTs) {}

    private final Services services;
    private final String copyName;
    private final String name;
    private final Deadline deadline;
    private final Reservation memory;
    private final Stopwatch stopwatch = Stopwatch.createStarted();
    private Position position;
    private Duration roundDuration = Duration.ZERO;
    private boolean hasReachedEnd;
    private boolean hasHeldWrites;
    private int recordCount;

    /** @param position the copy's {@code created_ts}, or the result of an earlier step */
    public ReindexStep(Services services, String copyName, Position position, Deadline deadline, Reservation memory) {
        this.services = services;
        this.copyName = copyName;
        this.name = CollectionNames.getBaseName(copyName);
        this.position = position;
        this.deadline = deadline;
        this.memory = memory;
    }

    public Result runStep() {
        long publishedTs;
        try {
            Collection copy = Commands.commitCommand(
                            services.controller(),
                            Command.newBuilder().setFenceCopy(copyName).build(),
                            Long.MAX_VALUE,
                            deadline)
                    .getCollection();
            publishedTs = catchUp(copy) ? switchCollections(copy) : 0;
        } catch (TidemarkException failure) {
            publishedTs = findEarlierPublication(failure);
        }
        return new Result(position, getLatestTs(), roundDuration, hasReachedEnd, hasHeldWrites, publishedTs);
    }

    /** A command or a step whose response was lost may have published the copy. Otherwise this throws. */
    private long findEarlierPublication(TidemarkException failure) {
        try {
            Futures.awaitController(services.controller().requestFreshCut(), deadline);
        } catch (TidemarkException refusal) {
            throw failure.getCode() == ErrorCode.COMMIT_UNKNOWN ? failure : refusal;
        }
        Collection published = services.collections().findPublished(name, copyName);
        if (published != null) {
            return published.getPublishedTs();
        }
        throw failure;
    }

    /** Returns true once the rounds reach the end of the feed, are short, and have stopped getting much shorter. */
    private boolean catchUp(Collection copy) {
        Duration previousRound = MAX_LAST_ROUND;
        while (true) {
            Stopwatch round = Stopwatch.createStarted();
            int previousRecordCount = recordCount;
            if (!tryCopyChanges(copy)) {
                return false;
            }
            roundDuration = round.elapsed();
            boolean canSwitch = hasReachedEnd
                    && (roundDuration.compareTo(MAX_LAST_ROUND) < 0 || recordCount - previousRecordCount <= 1);
            if (stopwatch.elapsed().compareTo(CATCH_UP_DURATION) > 0
                    || (canSwitch && roundDuration.compareTo(previousRound.dividedBy(2)) > 0)) {
                return canSwitch;
            }
            previousRound = roundDuration;
        }
    }

    /** Returns the {@code published_ts}, or 0 if the original had new writes throughout the hold. */
    private long switchCollections(Collection copy) {
        // Otherwise the searches of the name would wait for the readers to index the catch-up.
        services.opener().awaitIndexed(copy, deadline);
        hasHeldWrites = true;
        Stopwatch hold = Stopwatch.createStarted();
        var _ = submitCommand(Command.newBuilder()
                .setHoldWrites(HoldWrites.newBuilder().setCopyName(copyName).setDurationMs(MAX_HOLD.toMillis())));
        do {
            if (!tryCopyChanges(copy)) {
                break;
            }
            if (hasReachedEnd) {
                try {
                    return publishCopy(copy);
                } catch (TidemarkException refusal) {
                    if (refusal.getCode() != ErrorCode.COLLECTION_EXISTS) {
                        throw refusal;
                    }
                }
            }
        } while (hold.elapsed().compareTo(MAX_HOLD) < 0);
        return 0;
    }

    /** The publication needs no deadline besides that of its command, because its condition makes it right at any time. */
    private long publishCopy(Collection copy) {
        return submitCommand(Command.newBuilder()
                        .setPublishCollection(PublishCollection.newBuilder()
                                .setCollectionId(copy.getId())
                                .setSourceName(copyName)
                                .setName(name)
                                .setDropsPredecessor(true)
                                .setCopiedThroughTs(position.throughTs())
                                .setCommitDeadlineTs(Long.MAX_VALUE)))
                .getTs();
    }

    /** Returns false if the step must end with its position. After a failure, the next would write the same records again. */
    private boolean tryCopyChanges(Collection copy) {
        hasReachedEnd = false;
        try {
            hasReachedEnd = copyChanges(copy);
            return true;
        } catch (TidemarkException failure) {
            if (recordCount == 0 || !failure.getCode().isRetryable()) {
                throw failure;
            }
            return false;
        }
    }

    /** Runs one round. Returns false if the feed's page ended before the writes that preceded the round. */
    private boolean copyChanges(Collection copy) {
        long startTs = getLatestTs();
        ChangePage page = services.writes()
                .readChanges(
                        name,
                        HistoryPosition.newBuilder().setTs(position.throughTs()).build(),
                        MAX_ROUND_REQUEST_COUNT,
                        deadline,
                        memory)
                .page();
        Map<ByteString, Position> positionsById = findFirstPositions(page);
        if (!positionsById.isEmpty()) {
            List<ByteString> ids = List.copyOf(positionsById.keySet());
            CopyWriter writer = new CopyWriter(
                    services.writes(),
                    copy,
                    ids,
                    deadline,
                    nextId -> recordProgress(Objects.requireNonNull(positionsById.get(nextId))));
            // The copy's published_ts is the fence. A delayed step must not read below it, where it could undo a later
            // step.
            SnapshotRequest snapshot = SnapshotRequest.createFresh(Math.max(page.throughTs(), copy.getPublishedTs()));
            services.documents().visitStates(name, ids, snapshot, deadline, writer::addState);
            writer.finishIds();
            recordCount++;
        }
        position = new Position(page.throughTs(), page.changes().isEmpty() ? position.operationCount() : 0);
        return page.throughTs() >= startTs;
    }

    /** Returns the ids of the uncopied operations in feed order, each with the position before its first operation. */
    private Map<ByteString, Position> findFirstPositions(ChangePage page) {
        Map<ByteString, Position> positionsById = new LinkedHashMap<>();
        Position start = position;
        for (Change change : page.changes()) {
            List<Operation> operations = change.record().getOperationsList();
            for (int index = start.operationCount(); index < operations.size(); index++) {
                positionsById.putIfAbsent(operations.get(index).getId(), new Position(start.throughTs(), index));
            }
            start = new Position(change.commitTs(), 0);
        }
        return positionsById;
    }

    private void recordProgress(Position copied) {
        position = copied;
        recordCount++;
        if (stopwatch.elapsed().compareTo(MAX_COPY_DURATION) > 0) {
            throw new TidemarkException(
                    ErrorCode.UNAVAILABLE,
                    "The step has copied to '" + copyName + "' for " + MAX_COPY_DURATION.toSeconds() + " s; retry");
        }
    }

    private CommandResult submitCommand(Command.Builder command) {
        return Commands.commitNextCommand(services.controller(), command.build(), deadline);
    }

    private long getLatestTs() {
        return services.controller().getView().getLatestCut().getTs();
    }
}
