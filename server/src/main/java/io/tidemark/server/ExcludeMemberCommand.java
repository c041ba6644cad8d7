package io.tidemark.server;

import io.grpc.ManagedChannel;
import io.tidemark.node.NodeAddresses;
import io.tidemark.node.NodeContext;
import io.tidemark.raft.proto.ExcludeMemberRequest;
import io.tidemark.raft.proto.ExcludeMemberResponse;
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
            "Acknowledged writes can be lost if the restarted node's disk is an old copy."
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

    @Option(
            names = "--accept-data-loss",
            description = "Also excludes if the waiting node's log is empty or damaged, so that the lost node may have"
                    + " the last copy of acknowledged writes.")
    private boolean acceptsDataLoss;

    @Mixin
    private CredentialsOption credentialsOption = new CredentialsOption();

    @Override
    public Integer call() throws IOException {
        nodeAddress = NodeAddresses.normalizeAddress("--node", nodeAddress);
        lostAddress = NodeAddresses.normalizeAddress("--lost-member", lostAddress);
        ManagedChannel channel = NodeContext.openChannel(nodeAddress, credentialsOption.loadCredentials());
        try {
            ExcludeMemberResponse response = RaftServiceGrpc.newBlockingStub(NodeChannels.bindToCluster(channel))
                    .withDeadlineAfter(Duration.ofSeconds(10))
                    .excludeMember(ExcludeMemberRequest.newBuilder()
                            .setAddress(lostAddress)
                            .setAcceptsDataLoss(acceptsDataLoss)
                            .build());
            if (response.getIncompleteGroupNamesCount() > 0 && !acceptsDataLoss) {
                throw new IllegalArgumentException(
                        nodeAddress + " started with an empty or damaged log of "
                                + response.getIncompleteGroupNamesList() + ", so " + lostAddress
                                + " may have the last copy of acknowledged writes. Start that node, or pass --accept-data-loss");
            }
            List<String> groupNames = response.getGroupNamesList();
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
