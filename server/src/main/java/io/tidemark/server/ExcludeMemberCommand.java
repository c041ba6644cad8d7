package io.tidemark.server;

import io.grpc.ManagedChannel;
import io.tidemark.node.NodeAddresses;
import io.tidemark.node.NodeContext;
import io.tidemark.raft.proto.ExcludeMemberRequest;
import io.tidemark.raft.proto.RaftServiceGrpc;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code tidemark exclude-member}. */
@Command(
        name = "exclude-member",
        description = {
            "Lets a restarted controller or log node rejoin without a reply from a member that is gone for good.",
            "Acknowledged writes can be lost if the restarted node's disk was also lost or rolled back."
        })
public final class ExcludeMemberCommand implements Callable<Integer> {
    @Option(
            names = "--node",
            required = true,
            paramLabel = "HOST:PORT",
            description = "The waiting node's RPC address.")
    private String nodeAddress = "";

    @Option(
            names = "--lost-member",
            required = true,
            paramLabel = "HOST:PORT",
            description = "The lost node's RPC address.")
    private String lostAddress = "";

    @Mixin
    private CredentialsOption credentialsOption = new CredentialsOption();

    @Override
    public Integer call() throws IOException {
        nodeAddress = NodeAddresses.normalizeAddress("--node", nodeAddress);
        lostAddress = NodeAddresses.normalizeAddress("--lost-member", lostAddress);
        ManagedChannel channel = NodeContext.openChannel(nodeAddress, credentialsOption.loadCredentials());
        try {
            List<String> groupNames = RaftServiceGrpc.newBlockingStub(NodeChannels.bindToCluster(channel))
                    .withDeadlineAfter(Duration.ofSeconds(10))
                    .excludeMember(ExcludeMemberRequest.newBuilder()
                            .setAddress(lostAddress)
                            .build())
                    .getGroupNamesList();
            if (groupNames.isEmpty()) {
                throw new IllegalArgumentException(nodeAddress + " is not waiting for " + lostAddress);
            }
            System.out.println(nodeAddress + " no longer waits for " + lostAddress + " in " + groupNames);
            return 0;
        } finally {
            channel.shutdownNow();
        }
    }
}
