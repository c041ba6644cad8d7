package io.tidemark.broker;

import com.google.protobuf.ByteString;
import io.tidemark.api.AttributePatches;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.log.LogClient;
import io.tidemark.api.log.Mutation;
import io.tidemark.api.proto.WriteRecord;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;

/** An in-memory log, which is also the data of every fake reader. */
final class FakeLog implements LogClient {
    final List<Change> changes = new CopyOnWriteArrayList<>();
    /** Runs before a record is sequenced; it may throw the append's failure. */
    volatile Runnable appendAction = () -> {};

    private final FakeController controller;

    FakeLog(FakeController controller) {
        this.controller = controller;
    }

    List<Mutation> listLiveDocuments(long collectionId, long snapshotTs, List<Integer> partitions) {
        Map<ByteString, Mutation> documents = new HashMap<>();
        for (Change change : changes) {
            if (change.commitTs() <= snapshotTs && change.record().getCollectionId() == collectionId) {
                change.record()
                        .getOperationsList()
                        .forEach(operation -> documents.compute(
                                operation.getId(),
                                (_, previous) -> resolveMutation(
                                        previous, new Mutation(change.commitTs(), collectionId, operation))));
            }
        }
        return documents.values().stream()
                .filter(document -> !document.operation().getIsDelete()
                        && partitions.contains(document.operation().getPartition()))
                .toList();
    }

    private static Mutation resolveMutation(Mutation previous, Mutation next) {
        if (!next.operation().getIsPatch()) {
            return next;
        }
        ByteString patch = next.operation().getAttributes();
        if (previous == null
                || AttributePatches.exceedsLimits(previous.operation().getAttributes(), patch)) {
            return previous;
        }
        ByteString patched = AttributePatches.applyPatch(previous.operation().getAttributes(), patch)
                .toByteString();
        return new Mutation(
                next.commitTs(),
                next.collectionId(),
                previous.operation().toBuilder().setAttributes(patched).build());
    }

    @Override
    public CompletableFuture<Long> appendRecord(WriteRecord record, Duration timeout) {
        return CompletableFuture.supplyAsync(() -> commitRecord(record), Runnable::run);
    }

    private long commitRecord(WriteRecord record) {
        synchronized (controller) {
            appendAction.run();
            if (controller.isCollectionDropped(record.getCollectionId())) {
                throw new TidemarkException(ErrorCode.COLLECTION_NOT_FOUND, "The collection was dropped");
            }
            changes.add(new Change(controller.getLatestCut().getTs() + 1, record));
            return controller.advanceTimestamp(1);
        }
    }

    @Override
    public ChangePage readChanges(long collectionId, long afterTs, int limit) {
        List<Change> page = changes.stream()
                .filter(change -> change.record().getCollectionId() == collectionId && change.commitTs() > afterTs)
                .limit(limit)
                .toList();
        return new ChangePage(
                page,
                page.size() == limit
                        ? page.getLast().commitTs()
                        : controller.getLatestCut().getTs());
    }

    @Override
    public Subscription subscribe(BitSet partitions, long afterTs, LogConsumer consumer) {
        throw new UnsupportedOperationException();
    }
}
