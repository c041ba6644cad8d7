package io.tidemark.server;

import io.grpc.Channel;
import io.grpc.ClientInterceptors;
import io.tidemark.api.cluster.ClusterId;
import io.tidemark.api.proto.IdentityGrpc;
import io.tidemark.api.proto.IdentityRequest;
import io.tidemark.node.RpcNamespace;
import java.time.Duration;

/** Lets an operator's command call a node, which serves only callers of its own cluster. */
final class NodeChannels {
    private NodeChannels() {}

    /** Returns a view of {@code channel} whose calls carry the cluster id of the node at its other end. */
    static Channel bindToCluster(Channel channel) {
        String clusterId = IdentityGrpc.newBlockingStub(channel)
                .withDeadlineAfter(Duration.ofSeconds(10))
                .getIdentity(IdentityRequest.getDefaultInstance())
                .getClusterId();
        if (clusterId.isEmpty()) {
            throw new IllegalStateException(channel.authority() + " has not joined a cluster yet; its log says why");
        }
        return ClientInterceptors.intercept(channel, new RpcNamespace(new ClusterId(clusterId)));
    }
}
