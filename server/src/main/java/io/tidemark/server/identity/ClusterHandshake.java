package io.tidemark.server.identity;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Maps;
import com.google.common.util.concurrent.RateLimiter;
import io.tidemark.api.cluster.ClusterId;
import io.tidemark.api.cluster.ControllerClient;
import io.tidemark.api.cluster.Role;
import io.tidemark.api.proto.IdentityGrpc;
import io.tidemark.api.proto.IdentityRequest;
import io.tidemark.api.proto.NodeIdentity;
import io.tidemark.node.NodeConfig;
import io.tidemark.node.NodeContext;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Binds a starting node to a cluster. The choice of an empty node is provisional until a controller leader has sent a
 * view: until then it is neither stored nor offered to other nodes, and it follows the controllers' replies.
 */
public final class ClusterHandshake {
    private static final Logger LOG = LoggerFactory.getLogger(ClusterHandshake.class);
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(3);
    private static final long MIN_POLL_INTERVAL_MS = 50;
    private static final long MAX_POLL_INTERVAL_MS = 1_000;
    /** A node whose {@code --controllers} have all been replaced starts after this time. */
    private static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(5);

    private final NodeContext context;
    private final NodeConfig config;
    private final StoredIdentity stored;
    private final JoinPolicy policy;
    private final Stopwatch stopwatch = Stopwatch.createStarted();
    private volatile boolean isConfirmed;
    private volatile boolean hasClusterId;

    private ClusterHandshake(NodeContext context) throws IOException {
        this.context = context;
        config = context.getConfig();
        stored = StoredIdentity.readDirectory(config.dataDirectory());
        policy = new JoinPolicy(
                stored,
                config.controllers().size(),
                config.roles().contains(Role.CONTROLLER) && config.controllers().contains(config.getAddress()));
    }

    /** Blocks until the node has chosen a cluster. Call it before any role starts. It changes no file. */
    public static ClusterHandshake chooseCluster(NodeContext context) throws IOException, InterruptedException {
        ClusterHandshake handshake = new ClusterHandshake(context);
        ClusterId storedId = handshake.stored.clusterId();
        if (storedId != null) {
            context.bindCluster(storedId);
            handshake.hasClusterId = true;
        }
        context.addService(new IdentityService(context, handshake::hasControllerState, () -> handshake.hasClusterId));
        ClusterId chosenId = handshake.awaitChoice();
        if (chosenId.equals(ClusterId.UNASSIGNED)) {
            StoreOwnership.checkUnused(context.getConfig().objectStore());
        } else if (storedId == null && handshake.usesObjectStore()) {
            // A node that is pointed at another cluster's controllers must not register with them.
            StoreOwnership.checkNotForeign(context.getConfig().objectStore(), chosenId);
        }
        context.bindCluster(chosenId);
        Thread.ofPlatform().name("cluster-handshake").daemon().start(handshake::followControllers);
        return handshake;
    }

    /** Makes the choice final, given the first view. Call it before any role but the controller starts. */
    public void confirmCluster(ControllerClient controller) throws IOException, InterruptedException {
        ClusterId clusterId = ClusterId.fromCursorKey(controller.getView().getCursorKey());
        if (stored.clusterId() != null && !clusterId.equals(stored.clusterId())) {
            throw stored.createMismatch(clusterId);
        }
        synchronized (this) {
            context.bindCluster(clusterId);
            isConfirmed = true;
        }
        if (stored.clusterId() == null) {
            new ShardProvenance(context, controller.getView()).checkShards();
            hasClusterId = true;
        }
        context.confirmCluster(clusterId);
        stored.writeClusterId(clusterId);
        LOG.info("{} is a node of cluster {}", config.name(), clusterId);
    }

    private boolean hasControllerState() {
        return config.roles().contains(Role.CONTROLLER) && (stored.hasControllerState() || isConfirmed);
    }

    private boolean usesObjectStore() {
        return !Collections.disjoint(config.roles(), Set.of(Role.INDEXER, Role.KEYWORD_READER, Role.VECTOR_READER));
    }

    private ClusterId awaitChoice() throws InterruptedException {
        RateLimiter warningRate = RateLimiter.create(0.1);
        while (true) {
            Map<String, NodeIdentity> replies = queryControllers();
            ClusterId chosenId = policy.chooseCluster(List.copyOf(replies.values()), isOverdue());
            if (chosenId != null) {
                return chosenId;
            }
            if (isOverdue() && warningRate.tryAcquire()) {
                LOG.warn(
                        "Waiting for the controllers {} to agree on a cluster id. This node's: {}. Replies: {}",
                        config.controllers(),
                        Objects.toString(stored.clusterId(), "none"),
                        Maps.transformValues(
                                replies, reply -> reply.getHasControllerState() ? reply.getClusterId() : "none"));
            }
            sleepBeforePoll();
        }
    }

    /** An {@link IdentityException} reaches the uncaught exception handler, which stops the process. */
    private void followControllers() {
        try {
            while (!isConfirmed) {
                ClusterId chosenId =
                        policy.chooseCluster(List.copyOf(queryControllers().values()), isOverdue());
                synchronized (this) {
                    if (chosenId != null && !chosenId.equals(ClusterId.UNASSIGNED) && !isConfirmed) {
                        context.bindCluster(chosenId);
                    }
                }
                sleepBeforePoll();
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    /** The interval is a twentieth of the wait so far, with jitter, because hundreds of nodes may wait for one leader. */
    private void sleepBeforePoll() throws InterruptedException {
        long intervalMs = Math.clamp(stopwatch.elapsed().toMillis() / 20, MIN_POLL_INTERVAL_MS, MAX_POLL_INTERVAL_MS);
        Thread.sleep(intervalMs / 2 + ThreadLocalRandom.current().nextLong(intervalMs));
    }

    private boolean isOverdue() {
        return stopwatch.elapsed().compareTo(SILENCE_TIMEOUT) > 0;
    }

    /** Returns the replies by address. It returns at a majority, so that a paused controller delays no start. */
    private Map<String, NodeIdentity> queryControllers() throws InterruptedException {
        List<String> addresses = config.controllers().stream()
                .filter(address -> !address.equals(config.getAddress()))
                .toList();
        BlockingQueue<Map.Entry<String, Future<NodeIdentity>>> completedCalls = new LinkedBlockingQueue<>();
        for (String address : addresses) {
            var call = IdentityGrpc.newFutureStub(context.getChannel(address))
                    .withDeadlineAfter(CALL_TIMEOUT)
                    .getIdentity(IdentityRequest.getDefaultInstance());
            call.addListener(() -> completedCalls.add(Map.entry(address, call)), Runnable::run);
        }
        Map<String, NodeIdentity> replies = new TreeMap<>();
        for (int i = 0; i < addresses.size() && policy.findMajorityId(List.copyOf(replies.values())) == null; i++) {
            Map.Entry<String, Future<NodeIdentity>> call = completedCalls.take();
            if (call.getValue().state() == Future.State.SUCCESS) {
                replies.put(call.getKey(), call.getValue().resultNow());
            }
        }
        return replies;
    }
}
