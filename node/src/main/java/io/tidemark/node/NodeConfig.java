package io.tidemark.node;

import io.tidemark.api.cluster.Role;
import io.tidemark.api.proto.NodeInfo;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;

/**
 * The command line of one node.
 *
 * @param host the address that the node listens on and advertises
 * @param httpPort the public API's port; used by brokers only
 * @param controllers the RPC addresses of all controller members, in the same order on every node
 * @param objectStore a local directory
 * @param partitionCount used only when the controller creates the cluster
 */
public record NodeConfig(
        String name,
        Set<Role> roles,
        String zone,
        String host,
        int rpcPort,
        int httpPort,
        Path dataDirectory,
        List<String> controllers,
        String objectStore,
        int partitionCount,
        Settings settings) {
    public String getAddress() {
        return NodeAddresses.formatAddress(host, rpcPort);
    }

    public NodeInfo toNodeInfo() {
        return NodeInfo.newBuilder()
                .setName(name)
                .setAddress(getAddress())
                .setZone(zone)
                .setMaxLogShardCount(
                        roles.contains(Role.LOG)
                                ? LogShardCapacity.computeMaxShardCount(
                                        Runtime.getRuntime().maxMemory(), roles)
                                : 0)
                .addAllRoles(roles.stream().sorted().map(Role::getWireName).toList())
                .build();
    }
}
