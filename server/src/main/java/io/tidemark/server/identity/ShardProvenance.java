package io.tidemark.server.identity;

import com.google.common.collect.EnumMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.util.concurrent.RateLimiter;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.grpc.StatusRuntimeException;
import io.tidemark.api.cluster.ClusterView;
import io.tidemark.api.cluster.ControllerClient;
import io.tidemark.api.proto.IdentityGrpc;
import io.tidemark.api.proto.LogShard;
import io.tidemark.api.proto.Writers;
import io.tidemark.api.proto.Writers.Evidence;
import io.tidemark.api.proto.WritersRequest;
import io.tidemark.log.StoredShard;
import io.tidemark.log.StoredShard.Numbering;
import io.tidemark.log.proto.Batch;
import io.tidemark.log.proto.ShardSnapshot;
import io.tidemark.node.NodeContext;
import io.tidemark.raft.StoredRaftLog;
import io.tidemark.server.identity.AdoptionPolicy.Decision;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Proves that log shards without a cluster id, as release 0.3.0 left them on a node that is no controller, are this
 * cluster's. Each batch has the random 64-bit id of the broker process that wrote it, so two copies of a shard that
 * share such an id come from one cluster. The controllers' cuts and record counts, or a member's cluster id, show
 * whether that cluster is this one.
 */
final class ShardProvenance {
    private static final Logger LOG = LoggerFactory.getLogger(ShardProvenance.class);
    private static final String GROUP_PREFIX = "log-";
    private static final String ADOPTION_ADVICE =
            "If you are sure that the directory is this cluster's, copy the file cluster-id of a controller into it,"
                    + " and restart the node";
    /** The other member reads its whole log. */
    private static final Duration CALL_TIMEOUT = Duration.ofMinutes(10);

    private static final Duration RETRY_INTERVAL = Duration.ofMillis(500);

    private final NodeContext context;
    private final ControllerClient controller;
    private final ClusterView view;
    private final Path dataDirectory;
    private final RateLimiter warningRate = RateLimiter.create(0.1);

    ShardProvenance(NodeContext context, ControllerClient controller) {
        this.context = context;
        this.controller = controller;
        this.view = controller.getView();
        this.dataDirectory = context.getConfig().dataDirectory();
    }

    /** Blocks until the other members' replies decide. {@code evidenceListener} gets what this node must reply meanwhile. */
    void checkShards(Consumer<Evidence> evidenceListener) throws IOException, InterruptedException {
        Map<Integer, Set<Long>> writerIdsByShard = new TreeMap<>();
        for (Path directory : StoredIdentity.listGroupDirectories(dataDirectory)) {
            String name = directory.getFileName().toString();
            if (name.startsWith(GROUP_PREFIX)) {
                int shardId = Integer.parseInt(name.substring(GROUP_PREFIX.length()));
                writerIdsByShard.put(shardId, readWriterIds(dataDirectory, shardId));
            }
        }
        if (writerIdsByShard.values().stream().allMatch(Set::isEmpty)) {
            // There is no write to lose, but the Raft terms of another cluster could win an election.
            for (int shardId : writerIdsByShard.keySet()) {
                MoreFiles.deleteDirectoryContents(
                        getShardDirectory(dataDirectory, shardId), RecursiveDeleteOption.ALLOW_INSECURE);
            }
            return;
        }
        CutAgreement agreement = new CutAgreement(controller);
        for (int shardId : writerIdsByShard.keySet()) {
            StoredRaftLog.readEntries(
                    getShardDirectory(dataDirectory, shardId),
                    entry -> agreement.compareEntry(shardId, entry.term(), entry.index(), parseBatch(entry.command())));
        }
        if (agreement.isContradicted()) {
            throw new IdentityException("--data-directory " + dataDirectory + " has no cluster id, and by their terms"
                    + " and commit deadlines its log shards share no write with cluster " + context.findClusterId()
                    + "; start this node with its own or an empty --data-directory. If this is its own, and most"
                    + " recent writes timed out, copy the file cluster-id of a controller into it");
        }
        Evidence evidence = agreement.isConfirmed() ? Evidence.CUTS : compareRecordCounts();
        evidenceListener.accept(evidence);
        while (true) {
            switch (queryMembers(writerIdsByShard, evidence)) {
                case ADOPT -> {
                    return;
                }
                case REFUSE ->
                    throw new IdentityException("--data-directory " + dataDirectory + " has no cluster id, and its log"
                            + " shards share no write with a disk that is known to be of cluster "
                            + context.findClusterId() + "; start this node with its own or an empty --data-directory. "
                            + ADOPTION_ADVICE);
                case WAIT -> {
                    if (warningRate.tryAcquire()) {
                        LOG.warn(
                                "Waiting for all members of this node's log shards to run on their own or empty disks,"
                                        + " because {} has no cluster id. {}",
                                dataDirectory,
                                ADOPTION_ADVICE);
                    }
                    Thread.sleep(RETRY_INTERVAL);
                }
            }
        }
    }

    /** The controllers keep these counts after the last cut has left the log. */
    private Evidence compareRecordCounts() throws IOException {
        Multiset<Numbering> results = EnumMultiset.create(Numbering.class);
        for (LogShard shard : view.getLogShards()) {
            results.add(StoredShard.compareNumbering(getShardDirectory(dataDirectory, shard.getId()), shard));
        }
        return results.count(Numbering.EQUAL) > results.count(Numbering.DIFFERENT)
                ? Evidence.RECORD_COUNT
                : Evidence.NONE;
    }

    private Decision queryMembers(Map<Integer, Set<Long>> writerIdsByShard, Evidence evidence) {
        String ownAddress = context.getConfig().getAddress();
        AdoptionPolicy policy = new AdoptionPolicy(evidence);
        for (LogShard shard : view.getLogShards()) {
            Set<Long> writerIds = writerIdsByShard.getOrDefault(shard.getId(), Set.of());
            if (writerIds.isEmpty() && !shard.getMembersList().contains(ownAddress)) {
                continue;
            }
            for (String member : Sets.difference(Set.copyOf(shard.getMembersList()), Set.of(ownAddress))) {
                try {
                    policy.addReply(writerIds, fetchWriters(member, shard.getId()));
                } catch (StatusRuntimeException failure) {
                    policy.addMissingReply();
                    if (warningRate.tryAcquire()) {
                        LOG.warn(
                                "Waiting for {} to identify log shard {} ({}). {}",
                                member,
                                shard.getId(),
                                failure.getMessage(),
                                ADOPTION_ADVICE);
                    }
                }
                if (policy.isConfirmed()) {
                    return Decision.ADOPT;
                }
            }
        }
        return policy.makeDecision();
    }

    private Writers fetchWriters(String address, int shardId) {
        return IdentityGrpc.newBlockingStub(context.getChannel(address))
                .withDeadlineAfter(CALL_TIMEOUT)
                .listWriters(WritersRequest.newBuilder().setShardId(shardId).build());
    }

    static Set<Long> readWriterIds(Path dataDirectory, int shardId) throws IOException {
        Path directory = getShardDirectory(dataDirectory, shardId);
        Set<Long> writerIds = new HashSet<>();
        StoredRaftLog.readCommands(
                directory, command -> writerIds.add(parseBatch(command).getId().getWriterId()));
        ByteString snapshot = StoredRaftLog.readSnapshot(directory);
        if (snapshot != null) {
            ShardSnapshot.parseFrom(snapshot)
                    .getBatchesList()
                    .forEach(batch -> writerIds.add(batch.getId().getWriterId()));
        }
        // An entry that no broker wrote has no id.
        writerIds.remove(0L);
        return writerIds;
    }

    static Batch parseBatch(ByteString command) {
        try {
            return Batch.parseFrom(command);
        } catch (InvalidProtocolBufferException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    private static Path getShardDirectory(Path dataDirectory, int shardId) {
        return StoredIdentity.getGroupDirectory(dataDirectory, GROUP_PREFIX + shardId);
    }
}
