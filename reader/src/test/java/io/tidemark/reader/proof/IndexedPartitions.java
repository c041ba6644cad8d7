package io.tidemark.reader.proof;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import io.tidemark.api.cluster.Role;
import io.tidemark.api.log.Mutation;
import io.tidemark.api.proto.Hits;
import io.tidemark.api.proto.KeywordRequest;
import io.tidemark.api.proto.Lane;
import io.tidemark.api.proto.PartitionManifest;
import io.tidemark.api.proto.ReaderRequest;
import io.tidemark.api.proto.ReaderResponse;
import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.index.partition.PartitionIndex;
import io.tidemark.index.partition.PartitionOptions;
import io.tidemark.index.segment.MergePolicy;
import io.tidemark.index.segment.Retention;
import io.tidemark.index.segment.Segment;
import io.tidemark.index.segment.SegmentWriter;
import io.tidemark.index.spi.IndexComponent;
import io.tidemark.index.work.TaskRunner;
import io.tidemark.query.Deadline;
import io.tidemark.query.batch.BatchScope;
import io.tidemark.query.merge.RankDepth;
import io.tidemark.query.merge.ResultMerger;
import io.tidemark.query.proof.KeywordProbe;
import io.tidemark.reader.CallExecutor;
import io.tidemark.reader.ReaderLane;
import io.tidemark.reader.rpc.Call;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;

/** Keyword indexes behind the reader's executor. Each partition has a random number of segments, and the rest in runs and a head. */
final class IndexedPartitions implements AutoCloseable {
    private static final ReaderLane LANE = ReaderLane.fromRoles(Set.of(Role.KEYWORD_READER));
    private static final List<IndexComponent<?>> COMPONENTS = LANE.components();

    private final List<PartitionIndex> indexes = new ArrayList<>();
    private final CallExecutor executor = new CallExecutor(LANE, indexes::get, _ -> false);
    private final Random random;

    IndexedPartitions(Path directory, List<Write> writes, int partitionCount, Random random) throws IOException {
        this.random = random;
        ListMultimap<Integer, Write> writesByPartition = Multimaps.index(writes, Write::partition);
        for (int partition = 0; partition < partitionCount; partition++) {
            indexes.add(buildIndex(
                    directory.resolve("partition-" + partition),
                    writesByPartition.get(partition),
                    writes.getLast().commitTs()));
        }
    }

    private PartitionIndex buildIndex(Path directory, List<Write> writes, long lastTs) throws IOException {
        Path segmentDirectory = Files.createDirectories(directory.resolve("segments"));
        SegmentWriter writer = new SegmentWriter(segmentDirectory, COMPONENTS);
        PartitionManifest.Builder manifest = PartitionManifest.newBuilder();
        List<Segment> newestFirst = new ArrayList<>();
        for (long flushedTs :
                random.longs(random.nextInt(4), 1, lastTs).sorted().distinct().toArray()) {
            long afterTs = manifest.getFlushedTs();
            List<SegmentInfo> flushed = writer.flushMutations(
                    "s" + flushedTs,
                    listMutations(writes, afterTs, flushedTs),
                    afterTs,
                    flushedTs,
                    Retention.KEEP_ALL,
                    newestFirst);
            manifest.setFlushedTs(flushedTs).addAllSegments(flushed);
            for (SegmentInfo segment : MergePolicy.listOrdinarySegments(flushed)) {
                newestFirst.addFirst(Segment.openSegment(segmentDirectory, segment, COMPONENTS));
            }
        }
        newestFirst.forEach(Segment::close);
        PartitionIndex index = new PartitionIndex(
                segmentDirectory,
                directory.resolve("runs"),
                new PartitionOptions(
                        COMPONENTS, () -> Retention.KEEP_ALL, Runnable::run, Runnable::run, 1 + writes.size() / 5));
        index.installManifest(manifest.build());
        for (List<Mutation> batch : Lists.partition(listMutations(writes, manifest.getFlushedTs(), lastTs), 50)) {
            index.applyMutations(batch, batch.getLast().commitTs());
        }
        index.applyMutations(List.of(), lastTs + 1);
        return index;
    }

    private static List<Mutation> listMutations(List<Write> writes, long afterTs, long throughTs) {
        return writes.stream()
                .filter(write -> write.commitTs() > afterTs && write.commitTs() <= throughTs)
                .map(Write::toMutation)
                .toList();
    }

    Hits probeRandomPartition(KeywordRequest request, long snapshotTs) {
        List<Integer> probed = List.of(random.nextInt(indexes.size()));
        return executeCall(probed, KeywordProbe.createProbe(request, indexes.size()), snapshotTs)
                .getHits();
    }

    /** Divides the partitions between a random number of readers, and merges their results. */
    ReaderResponse searchAllPartitions(KeywordRequest keyword, long snapshotTs, boolean isFullDepth) {
        ReaderRequest request = ReaderRequest.newBuilder()
                .setKeyword(keyword)
                .setPartitionCount(isFullDepth ? 0 : indexes.size())
                .build();
        List<Integer> partitions =
                new ArrayList<>(IntStream.range(0, indexes.size()).boxed().toList());
        Collections.shuffle(partitions, random);
        int partitionsPerReader = random.nextBoolean() ? 1 : random.nextInt(1, indexes.size() + 1);
        return ResultMerger.mergeResults(Lists.partition(partitions, partitionsPerReader).stream()
                .map(owned -> executeCall(owned, request, snapshotTs))
                .toList());
    }

    private ReaderResponse executeCall(List<Integer> owned, ReaderRequest request, long snapshotTs) {
        BitSet partitions = new BitSet();
        owned.forEach(partitions::set);
        BatchScope scope = new BatchScope(Lane.KEYWORD, Write.COLLECTION_ID, snapshotTs, partitions);
        List<ReaderResponse> responses = new ArrayList<>();
        executor.executeCalls(
                List.of(new Call(scope, request, Deadline.startNow(Integer.MAX_VALUE), responses::add)),
                TaskRunner.SERIAL);
        ReaderResponse response = Iterables.getOnlyElement(responses);
        assertThat(response.getFailure().getMessage()).isEmpty();
        if (request.getPartitionCount() > 0) {
            assertThat(response.getHits().getIdsCount())
                    .isLessThanOrEqualTo(RankDepth.computeDepth(
                            request.getKeyword().getHitCount(), (double) owned.size() / indexes.size()));
        }
        return response;
    }

    @Override
    public void close() {
        indexes.forEach(PartitionIndex::close);
    }
}
