package io.tidemark.security;

import io.grpc.netty.shaded.io.grpc.netty.GrpcSslContexts;
import io.grpc.netty.shaded.io.netty.handler.ssl.ClientAuth;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslContext;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Collections;
import java.util.List;

/** The directory that {@code node --credentials} names. Certificates are read once. */
public final class NodeCredentials {
    static final String AUTHORITY_NAME = "ca";
    static final String NODE_NAME = "node";
    static final String API_KEY_FILE = "api-keys";
    private static final String PUBLIC_API_NAME = "api";
    private static final String RPC_PROTOCOL = "TLSv1.3";

    private final Path directory;
    private final TlsIdentity nodeIdentity;
    private final TlsIdentity apiIdentity;
    private final SslContext serverContext;
    private final SslContext clientContext;

    public NodeCredentials(Path directory) throws IOException {
        if (!Files.exists(TlsIdentity.getCertificatePath(directory, NODE_NAME))) {
            throw new IOException(directory + " has no readable node.pem; pass the directory 'node' that"
                    + " `tidemark credentials create` wrote");
        }
        this.directory = directory;
        nodeIdentity = TlsIdentity.readFiles(directory, NODE_NAME);
        apiIdentity = Files.exists(TlsIdentity.getCertificatePath(directory, PUBLIC_API_NAME))
                ? TlsIdentity.readFiles(directory, PUBLIC_API_NAME)
                : nodeIdentity;
        List<X509Certificate> authorities = TlsIdentity.readCertificates(getAuthorityPath(directory));
        serverContext = GrpcSslContexts.configure(
                        SslContextBuilder.forServer(nodeIdentity.privateKey(), nodeIdentity.chain()))
                .protocols(RPC_PROTOCOL)
                .trustManager(authorities)
                .clientAuth(ClientAuth.REQUIRE)
                .build();
        clientContext = GrpcSslContexts.forClient()
                .protocols(RPC_PROTOCOL)
                .trustManager(authorities)
                .keyManager(nodeIdentity.privateKey(), nodeIdentity.chain())
                .build();
    }

    /** Returns the file that clients trust. */
    public static Path getAuthorityPath(Path directory) {
        return TlsIdentity.getCertificatePath(directory, AUTHORITY_NAME);
    }

    public Path getApiKeyPath() {
        return directory.resolve(API_KEY_FILE);
    }

    /** Returns what the HTTP listener presents: {@code api.pem} if there is one, and otherwise {@code node.pem}. */
    public TlsIdentity getApiIdentity() {
        return apiIdentity;
    }

    public Instant getEarliestExpiry() {
        return Collections.min(List.of(nodeIdentity.getExpiry(), apiIdentity.getExpiry()));
    }

    public SslContext getRpcServerContext() {
        return serverContext;
    }

    public SslContext getRpcClientContext() {
        return clientContext;
    }
}
