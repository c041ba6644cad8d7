package io.tidemark.broker.write;

import com.google.common.base.Stopwatch;
import com.google.protobuf.ByteString;
import io.tidemark.api.CollectionNames;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.cluster.ControllerClient;
import io.tidemark.api.log.LogClient.ChangePage;
import io.tidemark.api.proto.Collection;
import io.tidemark.api.proto.Command;
import io.tidemark.api.proto.CommandResult;
import io.tidemark.api.proto.HistoryPosition;
import io.tidemark.api.proto.HoldWrites;
import io.tidemark.api.proto.PublishCollection;
import io.tidemark.broker.admission.MemoryBudget.Reservation;
import io.tidemark.broker.catalog.CollectionService;
import io.tidemark.broker.catalog.Futures;
import io.tidemark.broker.search.DocumentService;
import io.tidemark.broker.search.ReadOpener;
import io.tidemark.broker.snapshot.SnapshotRequest;
import io.tidemark.query.Deadline;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * One request's part of a reindex's catch-up. Each round reads the changed ids from the original's feed, and writes their current
 * states to the copy. A step first fences all earlier ones, so an older state never overwrites a newer one, and any step can be
 * repeated. See {@code journal/reindex.md}.
 */
public final class ReindexStep {
    private static final int MAX_ROUND_REQUEST_COUNT = 5000;

    /** A step starts no further round after this time. */
    private static final Duration CATCH_UP_DURATION = Duration.ofSeconds(1);

    private static final Duration MAX_HOLD = Duration.ofSeconds(1);

    /** Writes are held only after a round that was this short. */
    private static final Duration MAX_LAST_ROUND = MAX_HOLD.multipliedBy(3).dividedBy(4);

    public record Services(
            ControllerClient controller,
            CollectionService collections,
            WriteService writes,
            DocumentService documents,
            ReadOpener opener) {}

    /**
     * @param throughTs the copy has every write through this timestamp
     * @param publishedTs 0 if the copy is still hidden
     */
    public record Result(long throughTs, long latestTs, boolean hasHeldWrites, long publishedTs) {}

    private final Services services;
    private final String copyName;
    private final String name;
    private final Deadline deadline;
    private final Reservation memory;
    private long throughTs;
    private boolean hasHeldWrites;

    /** @param afterTs the copy's {@code created_ts}, or the {@code throughTs} of an earlier step */
    public ReindexStep(Services services, String copyName, long afterTs, Deadline deadline, Reservation memory) {
        this.services = services;
        this.copyName = copyName;
        this.name = CollectionNames.getBaseName(copyName);
        this.throughTs = afterTs;
        this.deadline = deadline;
        this.memory = memory;
    }

    public Result runStep() {
        long publishedTs;
        try {
            Collection copy =
                    submitCommand(Command.newBuilder().setFenceCopy(copyName)).getCollection();
            publishedTs = catchUp(copy) ? switchCollections(copy) : 0;
        } catch (TidemarkException failure) {
            publishedTs = findEarlierPublication(failure);
        }
        return new Result(throughTs, getLatestTs(), hasHeldWrites, publishedTs);
    }

    /** A command or a step whose response was lost may have published the copy. Otherwise this throws. */
    private long findEarlierPublication(TidemarkException failure) {
        Futures.awaitController(services.controller().requestFreshCut(), deadline);
        Collection published = services.collections().findPublished(name, copyName);
        if (published != null) {
            return published.getPublishedTs();
        }
        throw failure.getCode() == ErrorCode.COMMIT_UNKNOWN
                ? new TidemarkException(
                        ErrorCode.UNAVAILABLE, "The log did not confirm a write to '" + copyName + "'; retry")
                : failure;
    }

    /** Returns true once the rounds reach the end of the feed, are short, and have stopped getting much shorter. */
    private boolean catchUp(Collection copy) {
        Stopwatch step = Stopwatch.createStarted();
        Duration previousRound = MAX_LAST_ROUND;
        while (true) {
            Stopwatch round = Stopwatch.createStarted();
            boolean canSwitch = copyChanges(copy) && round.elapsed().compareTo(MAX_LAST_ROUND) < 0;
            if (step.elapsed().compareTo(CATCH_UP_DURATION) > 0
                    || (canSwitch && round.elapsed().compareTo(previousRound.dividedBy(2)) > 0)) {
                return canSwitch;
            }
            previousRound = round.elapsed();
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
            if (copyChanges(copy)) {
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

    /** The command needs no deadline, because its condition makes it right at any time. */
    private long publishCopy(Collection copy) {
        return submitCommand(Command.newBuilder()
                        .setPublishCollection(PublishCollection.newBuilder()
                                .setCollectionId(copy.getId())
                                .setSourceName(copyName)
                                .setName(name)
                                .setDropsPredecessor(true)
                                .setCopiedThroughTs(throughTs)
                                .setCommitDeadlineTs(Long.MAX_VALUE)))
                .getTs();
    }

    /** Runs one round. Returns false if the feed's page ended before the writes that preceded the round. */
    private boolean copyChanges(Collection copy) {
        long startTs = getLatestTs();
        ChangePage page = services.writes()
                .readChanges(
                        name,
                        HistoryPosition.newBuilder().setTs(throughTs).build(),
                        MAX_ROUND_REQUEST_COUNT,
                        deadline,
                        memory)
                .page();
        Set<ByteString> remainingIds = new LinkedHashSet<>();
        page.changes()
                .forEach(change ->
                        change.record().getOperationsList().forEach(operation -> remainingIds.add(operation.getId())));
        if (!remainingIds.isEmpty()) {
            // The copy's published_ts is the fence. A delayed step must not read below it, where it could undo a later
            // step.
            CopyWriter writer = new CopyWriter(services.writes(), copy, deadline);
            services.documents()
                    .visitStates(
                            name,
                            List.copyOf(remainingIds),
                            SnapshotRequest.createFresh(Math.max(page.throughTs(), copy.getPublishedTs())),
                            deadline,
                            state -> {
                                remainingIds.remove(state.getId());
                                writer.addState(state);
                            });
            remainingIds.forEach(writer::addAbsentId);
            writer.flushOperations();
        }
        throughTs = page.throughTs();
        return throughTs >= startTs;
    }

    private CommandResult submitCommand(Command.Builder command) {
        return Futures.awaitController(services.controller().submitCommand(command.build()), deadline);
    }

    private long getLatestTs() {
        return services.controller().getView().getLatestCut().getTs();
    }
}
