package io.tidemark.server;

import io.tidemark.api.cluster.Role;
import io.tidemark.api.log.LogClient;
import io.tidemark.broker.Broker;
import io.tidemark.controller.ControllerAddresses;
import io.tidemark.controller.ControllerServer;
import io.tidemark.controller.RemoteControllerClient;
import io.tidemark.indexer.Indexer;
import io.tidemark.log.LogServer;
import io.tidemark.log.RemoteLogClient;
import io.tidemark.node.ListenAddress;
import io.tidemark.node.NodeAddresses;
import io.tidemark.node.NodeConfig;
import io.tidemark.node.NodeContext;
import io.tidemark.node.Settings;
import io.tidemark.raft.RatisHost;
import io.tidemark.reader.ReaderServer;
import io.tidemark.security.NodeCredentials;
import io.tidemark.server.identity.ClusterHandshake;
import io.tidemark.server.identity.IdentityException;
import io.tidemark.server.identity.RollbackGuard;
import io.tidemark.server.identity.StoreOwnership;
import io.tidemark.storage.ObjectStore;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code tidemark node}. */
@Command(name = "node", description = "Runs one node until it is killed.")
public final class NodeCommand implements Callable<Integer> {
    /** Logged once all roles have started; {@code cluster up} waits for it. */
    public static final String RUNNING_MESSAGE = "is running as";

    private static final Logger LOG = LoggerFactory.getLogger(NodeCommand.class);
    private static final Duration STORE_CHECK_TIMEOUT = Duration.ofSeconds(2);

    @Option(
            names = "--roles",
            required = true,
            split = ",",
            paramLabel = "ROLE",
            description = "controller, log, indexer, keyword-reader, vector-reader or broker.")
    private List<String> roleNames = List.of();

    @Option(
            names = "--controllers",
            required = true,
            split = ",",
            paramLabel = "HOST:PORT",
            description = "The controllers' RPC addresses, in the same order on every node.")
    private List<String> controllers = List.of();

    @Option(names = "--data-directory", required = true, paramLabel = "DIR", description = "This node's own files.")
    private Path dataDirectory = Path.of("");

    @Option(
            names = "--object-store",
            paramLabel = "LOCATION",
            description = "Where segments are stored; needed by indexers and readers.")
    private String objectStore = "";

    @Option(names = "--name", description = "Unique in the cluster. Default: HOST:RPC_PORT.")
    private String name = "";

    @Option(names = "--zone", description = "The failure domain; replicas are spread over zones.")
    private String zone = "";

    @Option(names = "--host", description = "The address to listen on and advertise. Default: ${DEFAULT-VALUE}.")
    private String host = "127.0.0.1";

    @Option(names = "--rpc-port", paramLabel = "PORT", description = "For other nodes. Default: ${DEFAULT-VALUE}.")
    private int rpcPort = 7600;

    @Option(names = "--port", paramLabel = "PORT", description = "A broker's HTTP port. Default: ${DEFAULT-VALUE}.")
    private int httpPort = 7700;

    @Option(
            names = "--partitions",
            paramLabel = "COUNT",
            description = "Read by the controllers when they create the cluster. Default: ${DEFAULT-VALUE}.")
    private int partitionCount = 8;

    @Option(names = "--set", paramLabel = "KEY=VALUE", description = "A setting; see docs/configuration.md.")
    private Map<String, String> settings = new HashMap<>();

    @Option(
            names = "--shared-cores",
            description = "Other nodes run on this machine, so this one takes a share of its cores and memory.")
    @SuppressWarnings("UnusedVariable") // JvmOptionsPrinter reads the option before this JVM starts.
    private boolean sharesCores;

    @Mixin
    private CredentialsOption credentialsOption = new CredentialsOption();

    @Override
    public Integer call() throws Exception {
        NodeAddresses.shortenDnsCaching();
        host = NodeAddresses.normalizeHost(host);
        NodeConfig config = createConfig();
        NodeCredentials credentials = credentialsOption.loadCredentials();
        // A refused start must not leave a data directory behind.
        ListenAddress.resolveHost(host, credentials != null);
        Thread.setDefaultUncaughtExceptionHandler((thread, failure) -> haltProcess(failure));
        try (DataDirectory _ = DataDirectory.lockDirectory(config.dataDirectory())) {
            LOG.info(
                    "Starting {} with pid {}",
                    config.name(),
                    ProcessHandle.current().pid());
            HeapPreToucher.start();
            HeapTrimmer.start();
            RunningRoles running = startRoles(new NodeContext(config, credentials));
            LOG.info("{} {} {} at {}", config.name(), RUNNING_MESSAGE, roleNames, config.getAddress());
            stopAtNameConflict(config, running);
        }
        return 0;
    }

    private NodeConfig createConfig() throws IOException {
        Set<Role> roles = roleNames.stream().map(Role::parseWireName).collect(Collectors.toUnmodifiableSet());
        if (roles.containsAll(Set.of(Role.KEYWORD_READER, Role.VECTOR_READER))) {
            throw new IllegalArgumentException("--roles has both reader roles; run one process for each lane");
        }
        if (objectStore.isEmpty() && (isReader(roles) || roles.contains(Role.INDEXER))) {
            throw new IllegalArgumentException("--object-store is required for --roles " + String.join(",", roleNames));
        }
        return new NodeConfig(
                name.isEmpty() ? NodeAddresses.formatAddress(host, rpcPort) : name,
                roles,
                zone,
                host,
                rpcPort,
                httpPort,
                dataDirectory.toAbsolutePath(),
                ControllerAddresses.resolveControllers(
                        dataDirectory,
                        controllers.stream()
                                .map(address -> NodeAddresses.normalizeAddress("--controllers", address))
                                .toList()),
                objectStore,
                partitionCount,
                Settings.parseOverrides(settings));
    }

    /** @param cacheWriters the roles that store documents in caches */
    private record RunningRoles(RemoteControllerClient controller, List<AutoCloseable> cacheWriters) {}

    private RunningRoles startRoles(NodeContext context) throws Exception {
        Set<Role> roles = context.getConfig().roles();
        UnusedLogFiles.checkAbsent(context.getConfig().dataDirectory(), roles);
        ClusterHandshake handshake = ClusterHandshake.chooseCluster(context);
        DiskMonitor diskMonitor = new DiskMonitor(context.getConfig());
        RatisHost raftHost = new RatisHost(context, NodeCommand::haltProcess);
        Runtime.getRuntime().addShutdownHook(new Thread(raftHost::transferLeaderships));
        if (roles.contains(Role.CONTROLLER)) {
            ControllerServer.start(context, raftHost);
        }
        RemoteControllerClient controller = RemoteControllerClient.connect(context);
        controller.addReportContributor(raftHost::addReports);
        IndexMemory.configureBudget(context.getConfig(), sharesCores, controller);
        handshake.confirmCluster(controller);
        RollbackGuard rollbackGuard = new RollbackGuard(context.getConfig(), controller);
        rollbackGuard.awaitCurrentControllers(STORE_CHECK_TIMEOUT);
        UnusedCaches.deleteCaches(context.getConfig().dataDirectory(), roles);
        StoreOwnership storeOwnership = new StoreOwnership(context.getConfig(), controller);
        diskMonitor.startMonitoring(controller);
        if (roles.contains(Role.LOG)) {
            LogServer.start(context, raftHost, controller);
        }
        LogClient log = new RemoteLogClient(context, controller);
        List<AutoCloseable> cacheWriters = new ArrayList<>();
        if (isReader(roles)) {
            ReaderServer reader = ReaderServer.start(
                    context,
                    controller,
                    log,
                    storeOwnership.openForReading(STORE_CHECK_TIMEOUT, NodeCommand::haltProcess));
            Runtime.getRuntime().addShutdownHook(new Thread(reader::drainCalls));
            cacheWriters.add(reader);
        }
        if (roles.contains(Role.BROKER)) {
            Broker broker = Broker.start(context, controller, log);
            Runtime.getRuntime().addShutdownHook(new Thread(() -> {
                broker.drainClients();
                broker.close();
            }));
        }
        // Last, because only this role waits for the object store.
        if (roles.contains(Role.INDEXER)) {
            ObjectStore store = storeOwnership.openForWriting();
            cacheWriters.add(Indexer.start(context, controller, log, store));
        }
        return new RunningRoles(controller, cacheWriters);
    }

    /** Blocks for the life of a node with a unique name. Erasures track caches by name, so none would cover a duplicate's. */
    private static void stopAtNameConflict(NodeConfig config, RunningRoles running) {
        try {
            String ownerAddress = running.controller().awaitNameConflict().join();
            for (AutoCloseable role : running.cacheWriters()) {
                role.close();
            }
            UnusedCaches.deleteCaches(config.dataDirectory(), Set.of());
            haltProcess(new IdentityException("--name " + config.name() + " belongs to the running node at "
                    + ownerAddress + "; give each node its own name"));
        } catch (Exception failure) {
            haltProcess(failure);
        }
    }

    private static boolean isReader(Set<Role> roles) {
        return roles.contains(Role.KEYWORD_READER) || roles.contains(Role.VECTOR_READER);
    }

    /** The other nodes tolerate a dead node better than one that has lost a thread. */
    private static void haltProcess(Throwable failure) {
        try {
            if (failure instanceof IdentityException) {
                LOG.error("Stopping: {}", failure.getMessage());
            } else {
                LOG.error("Stopping after an unrecoverable failure", failure);
            }
        } finally {
            Runtime.getRuntime().halt(1);
        }
    }
}
