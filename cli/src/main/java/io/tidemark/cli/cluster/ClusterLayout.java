package io.tidemark.cli.cluster;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;

/** What must stay the same when a local cluster is reopened: the partition count and each node's RPC port. */
final class ClusterLayout {
    private static final int FORMAT_VERSION = 1;
    // Below the ephemeral ranges in common use, so that no outgoing connection takes the port of a stopped node.
    private static final int FIRST_PORT = 10_000;
    private static final int END_PORT = 16_384;

    /**
     * A chosen TCP port is unbound until its node starts, and while that is down. The UDP port of the same number reserves it
     * against other clusters until this process exits.
     */
    private static final Queue<DatagramSocket> RESERVATIONS = new ConcurrentLinkedQueue<>();

    record Content(int formatVersion, int partitionCount, Map<String, Integer> rpcPorts) {}

    private final Path path;
    private final Content content;
    private final Set<Integer> usedPorts = new HashSet<>();
    private int nextPortOffset = ThreadLocalRandom.current().nextInt(END_PORT - FIRST_PORT);

    /** @param isDevLayout whether {@code tidemark dev} opens the directory, whose Raft groups have other members */
    ClusterLayout(Path dataDirectory, int partitionCount, boolean isDevLayout) throws IOException {
        path = dataDirectory.resolve("layout.json");
        content = Files.exists(path)
                ? JsonFiles.readFile(path, Content.class)
                : new Content(FORMAT_VERSION, partitionCount, new TreeMap<>());
        if (content.formatVersion() != FORMAT_VERSION) {
            throw new IOException(
                    path + " has format version " + content.formatVersion() + "; expected " + FORMAT_VERSION);
        }
        if (!content.rpcPorts().isEmpty() && content.rpcPorts().containsKey(DevCommand.MAIN_NODE_NAME) != isDevLayout) {
            throw new IOException(dataDirectory + " was created by `tidemark " + (isDevLayout ? "cluster up" : "dev")
                    + "`; open it with that command, or pass another --data-directory");
        }
        if (content.partitionCount() != partitionCount) {
            throw new IOException(dataDirectory + " holds a cluster of " + content.partitionCount()
                    + " partitions, not " + partitionCount + "; pass --partitions " + content.partitionCount());
        }
        usedPorts.addAll(content.rpcPorts().values());
        usedPorts.forEach(ClusterLayout::tryReservePort);
    }

    int getRpcPort(String nodeName) {
        return content.rpcPorts().computeIfAbsent(nodeName, name -> allocatePort());
    }

    int allocatePort() {
        for (int attempt = FIRST_PORT; attempt < END_PORT; attempt++) {
            int port = FIRST_PORT + nextPortOffset++ % (END_PORT - FIRST_PORT);
            if (usedPorts.add(port) && isPortFree(port) && tryReservePort(port)) {
                return port;
            }
        }
        throw new IllegalStateException("No loopback port from " + FIRST_PORT + " to " + END_PORT + " is free");
    }

    void saveLayout() throws IOException {
        JsonFiles.writeAtomically(path, content);
    }

    private static boolean tryReservePort(int port) {
        try {
            return RESERVATIONS.add(new DatagramSocket(port, InetAddress.getLoopbackAddress()));
        } catch (IOException exception) {
            return false;
        }
    }

    static void checkHttpPortFree(int port) throws IOException {
        if (!isPortFree(port)) {
            throw new IOException("Port " + port + " is in use; pass another --port, or --port 0");
        }
    }

    static boolean isPortFree(int port) {
        try (ServerSocket socket = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
            return socket.isBound();
        } catch (IOException exception) {
            return false;
        }
    }
}
