package io.tidemark.server;

import com.google.common.util.concurrent.RateLimiter;
import io.tidemark.api.cluster.Role;
import io.tidemark.controller.ControllerAddresses;
import io.tidemark.node.EventLoop;
import io.tidemark.node.ListenAddress;
import io.tidemark.node.NodeAddresses;
import io.tidemark.node.NodeConfig;
import io.tidemark.node.NodeContext;
import io.tidemark.node.Settings;
import io.tidemark.platform.LockedDirectories;
import io.tidemark.security.NodeCredentials;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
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
    private static final long LOCK_CHECK_INTERVAL_MICROS = 1_000_000;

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
            names = "--monitor-port",
            paramLabel = "PORT",
            description = "Serves this node's /healthz, /readyz and /metrics over HTTP, without a key. Default: none.")
    private @Nullable Integer monitorPort;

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
        InetAddress address = ListenAddress.resolveHost(host, credentials != null);
        ProcessExit.installHandlers();
        try (DataDirectory _ = DataDirectory.lockDirectory(config.dataDirectory());
                EventLoop lockMonitor = new EventLoop("lock-monitor")) {
            RateLimiter warningRate = RateLimiter.create(1.0 / 60);
            lockMonitor.repeatTask(
                    () -> haltIfLockLost(config.dataDirectory(), warningRate), LOCK_CHECK_INTERVAL_MICROS);
            LOG.info(
                    "Starting {} with pid {}",
                    config.name(),
                    ProcessHandle.current().pid());
            MonitorServer monitor = monitorPort == null ? null : MonitorServer.start(address, monitorPort);
            HeapPreToucher.start();
            HeapTrimmer.start();
            RunningNode node = RunningNode.start(new NodeContext(config, credentials), sharesCores);
            if (monitor != null) {
                monitor.setHealthSource(node.observeHealth());
            }
            LOG.info("{} {} {} at {}", config.name(), RUNNING_MESSAGE, roleNames, config.getAddress());
            node.stopAtNameConflict();
        }
        return 0;
    }

    /** Without the lock every write fails, and the roles would retry forever. */
    private static void haltIfLockLost(Path directory, RateLimiter warningRate) {
        try {
            LockedDirectories.checkLock(directory);
        } catch (LockedDirectories.LostLockException failure) {
            ProcessExit.haltProcess(failure);
        } catch (IOException failure) {
            if (warningRate.tryAcquire()) {
                LOG.warn("Cannot read the lock file of {}; retrying: {}", directory, failure.toString());
            }
        }
    }

    private NodeConfig createConfig() throws IOException {
        Set<Role> roles = roleNames.stream().map(Role::parseWireName).collect(Collectors.toUnmodifiableSet());
        if (roles.containsAll(Set.of(Role.KEYWORD_READER, Role.VECTOR_READER))) {
            throw new IllegalArgumentException("--roles has both reader roles; run one process for each lane");
        }
        if (monitorPort != null && (monitorPort < 1 || monitorPort > 65_535)) {
            throw new IllegalArgumentException("--monitor-port must be from 1 to 65535, but is " + monitorPort);
        }
        if (objectStore.isEmpty() && (RunningNode.isReader(roles) || roles.contains(Role.INDEXER))) {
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
}
