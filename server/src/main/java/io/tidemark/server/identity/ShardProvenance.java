package io.tidemark.server.identity;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.util.concurrent.RateLimiter;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.grpc.StatusRuntimeException;
import io.tidemark.api.cluster.ClusterView;
import io.tidemark.api.proto.IdentityGrpc;
import io.tidemark.api.proto.WritersRequest;
import io.tidemark.log.proto.Batch;
import io.tidemark.log.proto.ShardSnapshot;
import io.tidemark.node.NodeContext;
import io.tidemark.raft.StoredRaftLog;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Proves that log shards without a cluster id, as release 0.3.0 left them on a node that is no controller, are this
 * cluster's. Each batch has the random 64-bit id of the broker process that wrote it, so the only proof is such an id that a
 * disk with the cluster id has too. See {@code journal/rollbacks-and-foreign-disks.md}.
 */
final class ShardProvenance {
    private static final Logger LOG = LoggerFactory.getLogger(ShardProvenance.class);
    private static final String ADOPTION_ADVICE =
            "If you are sure that the directory is this cluster's, copy the file cluster-id of a controller into it,"
                    + " and restart the node";

    /** The other node reads its whole log. */
    private static final Duration CALL_TIMEOUT = Duration.ofMinutes(10);

    private static final Duration RETRY_INTERVAL = Duration.ofMillis(500);

    private final NodeContext context;
    private final ClusterView view;
    private final Path dataDirectory;
    private final RateLimiter warningRate = RateLimiter.create(0.1);

    ShardProvenance(NodeContext context, ClusterView view) {
        this.context = context;
        this.view = view;
        this.dataDirectory = context.getConfig().dataDirectory();
    }

    /** Blocks until another log node gives the proof. Throws {@link IdentityException} once all have replied without it. */
    void checkShards() throws IOException, InterruptedException {
        Set<Long> writerIds = readWriterIds(dataDirectory);
        if (writerIds.isEmpty()) {
            // There is no write to lose, but the Raft terms of another cluster could win an election.
            for (Path directory : StoredIdentity.listShardDirectories(dataDirectory)) {
                MoreFiles.deleteDirectoryContents(directory, RecursiveDeleteOption.ALLOW_INSECURE);
            }
            return;
        }
        Queue<String> pendingAddresses = view.getLogShards().stream()
                .flatMap(shard -> shard.getMembersList().stream())
                .filter(address -> !address.equals(context.getConfig().getAddress()))
                .distinct()
                .collect(Collectors.toCollection(ArrayDeque::new));
        while (!pendingAddresses.isEmpty()) {
            String address = pendingAddresses.remove();
            try {
                if (!Collections.disjoint(writerIds, fetchWriterIds(address))) {
                    return;
                }
            } catch (StatusRuntimeException failure) {
                if (warningRate.tryAcquire()) {
                    LOG.warn(
                            "Waiting for {} to identify the log shards in {} ({}). {}",
                            address,
                            dataDirectory,
                            failure.getMessage(),
                            ADOPTION_ADVICE);
                }
                pendingAddresses.add(address);
                Thread.sleep(RETRY_INTERVAL);
            }
        }
        throw new IdentityException("--data-directory " + dataDirectory + " has no cluster id, and its log"
                + " shards share no write with a disk that has the id " + context.findClusterId() + ". "
                + ADOPTION_ADVICE + ". Otherwise start it with its own or an empty --data-directory");
    }

    private List<Long> fetchWriterIds(String address) {
        return IdentityGrpc.newBlockingStub(context.getChannel(address))
                .withDeadlineAfter(CALL_TIMEOUT)
                .listWriters(WritersRequest.getDefaultInstance())
                .getWriterIdsList();
    }

    static Set<Long> readWriterIds(Path dataDirectory) throws IOException {
        Set<Long> writerIds = new HashSet<>();
        for (Path directory : StoredIdentity.listShardDirectories(dataDirectory)) {
            StoredRaftLog.readCommands(
                    directory,
                    command -> writerIds.add(parseBatch(command).getId().getWriterId()));
            ByteString snapshot = StoredRaftLog.readSnapshot(directory);
            if (snapshot != null) {
                ShardSnapshot.parseFrom(snapshot)
                        .getBatchesList()
                        .forEach(batch -> writerIds.add(batch.getId().getWriterId()));
            }
        }
        // An entry that no broker wrote has no id.
        writerIds.remove(0L);
        return writerIds;
    }

    private static Batch parseBatch(ByteString command) {
        try {
            return Batch.parseFrom(command);
        } catch (InvalidProtocolBufferException failure) {
            throw new UncheckedIOException(failure);
        }
    }
}
