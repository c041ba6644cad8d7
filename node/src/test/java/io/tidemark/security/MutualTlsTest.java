package io.tidemark.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.protobuf.Empty;
import io.grpc.CallOptions;
import io.grpc.Grpc;
import io.grpc.ManagedChannel;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.TlsChannelCredentials;
import io.grpc.protobuf.ProtoUtils;
import io.grpc.stub.ClientCalls;
import io.tidemark.api.cluster.Role;
import io.tidemark.node.ListenAddress;
import io.tidemark.node.NodeConfig;
import io.tidemark.node.NodeContext;
import io.tidemark.node.Settings;
import io.tidemark.testsupport.ReservedPorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MutualTlsTest {
    /** The server has no services, so this is the status of a call that passed the handshake. */
    private static final Status.Code ACCEPTED = Status.Code.UNIMPLEMENTED;

    @TempDir
    Path directory;

    @Test
    void onlyNodesOfTheSameClusterConnect() throws Exception {
        ClusterCredentials cluster = ClusterCredentials.createDirectory(directory.resolve("own"), List.of());
        Path otherDirectory = ClusterCredentials.createDirectory(directory.resolve("other"), List.of())
                .getNodeDirectory();
        Path laterDirectory = directory.resolve("later");
        cluster.issueCertificate(List.of("later.test"), laterDirectory);
        Path authorityPath = NodeCredentials.getAuthorityPath(cluster.getNodeDirectory());

        try (NodeContext node =
                new NodeContext(createConfig("127.0.0.1"), new NodeCredentials(cluster.getNodeDirectory()))) {
            String address = node.getConfig().getAddress();
            assertThat(callNode(NodeContext.openChannel(address, new NodeCredentials(laterDirectory))))
                    .isEqualTo(ACCEPTED);
            assertThat(callNode(NodeContext.openChannel(address)))
                    .as("plaintext")
                    .isNotEqualTo(ACCEPTED);
            assertThat(callNode(Grpc.newChannelBuilder(
                                    address,
                                    TlsChannelCredentials.newBuilder()
                                            .trustManager(authorityPath.toFile())
                                            .build())
                            .build()))
                    .as("no client certificate")
                    .isNotEqualTo(ACCEPTED);

            Path outsiderDirectory = directory.resolve("outsider");
            cluster.issueCertificate(List.of(), outsiderDirectory);
            copyAuthority(otherDirectory, outsiderDirectory);
            assertThat(callNode(NodeContext.openChannel(address, new NodeCredentials(outsiderDirectory))))
                    .as("a server certificate of another authority")
                    .isNotEqualTo(ACCEPTED);
            copyAuthority(laterDirectory, otherDirectory);
            assertThat(callNode(NodeContext.openChannel(address, new NodeCredentials(otherDirectory))))
                    .as("a client certificate of another authority")
                    .isNotEqualTo(ACCEPTED);
        }
    }

    @Test
    void aNodeRefusesACertificateForOtherHosts() throws Exception {
        Path nodeDirectory = directory.resolve("node");
        TlsIdentity authority = CertificateIssuer.createAuthority();
        PrivateFiles.createDirectory(nodeDirectory);
        authority.writeCertificates(nodeDirectory, "ca");
        CertificateIssuer.issueNodeIdentity(authority, List.of("other.test")).writeFiles(nodeDirectory, "node");
        assertThatThrownBy(() -> new NodeContext(createConfig("127.0.0.1"), new NodeCredentials(nodeDirectory)))
                .hasMessageContaining("issue-certificate");
    }

    @Test
    void onlyLoopbackNeedsNoCredentials() throws IOException {
        // The refusal comes before any socket is opened.
        assertThatThrownBy(() -> new NodeContext(createConfig("192.0.2.1"))).hasMessageContaining("--credentials");
        assertThatThrownBy(() -> ListenAddress.resolveHost("0.0.0.0", true)).hasMessageContaining("advertised");
        assertThat(ListenAddress.resolveHost("192.0.2.1", true).isLoopbackAddress())
                .isFalse();
        assertThat(ListenAddress.resolveHost("localhost", false).isLoopbackAddress())
                .isTrue();
    }

    private static void copyAuthority(Path sourceDirectory, Path targetDirectory) throws IOException {
        Files.copy(
                NodeCredentials.getAuthorityPath(sourceDirectory),
                NodeCredentials.getAuthorityPath(targetDirectory),
                StandardCopyOption.REPLACE_EXISTING);
    }

    private NodeConfig createConfig(String host) throws IOException {
        return new NodeConfig(
                "node",
                Set.of(Role.LOG),
                "",
                host,
                ReservedPorts.reservePort(),
                0,
                directory,
                List.of(),
                "",
                1,
                Settings.parseOverrides(Map.of()));
    }

    private static Status.Code callNode(ManagedChannel channel) {
        MethodDescriptor.Marshaller<Empty> marshaller = ProtoUtils.marshaller(Empty.getDefaultInstance());
        try {
            return Status.fromThrowable(catchThrowable(() -> ClientCalls.blockingUnaryCall(
                            channel,
                            MethodDescriptor.newBuilder(marshaller, marshaller)
                                    .setType(MethodDescriptor.MethodType.UNARY)
                                    .setFullMethodName("test/Call")
                                    .build(),
                            CallOptions.DEFAULT.withDeadlineAfter(Duration.ofMinutes(1)),
                            Empty.getDefaultInstance())))
                    .getCode();
        } finally {
            channel.shutdownNow();
        }
    }
}
