package io.tidemark.server;

import io.tidemark.security.Access;
import io.tidemark.security.ApiKey;
import io.tidemark.security.ClusterCredentials;
import io.tidemark.security.NodeCredentials;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code tidemark credentials}. Results go to standard output, and advice to standard error. */
@Command(name = "credentials", description = "Creates a cluster's certificates, and adds or revokes API keys.")
public final class CredentialsCommand {
    @Spec
    private CommandSpec spec = CommandSpec.create();

    static final class DirectoryOption {
        @Option(names = "--directory", required = true, paramLabel = "DIR", description = "The cluster's credentials.")
        Path path = Path.of("");

        ClusterCredentials openCredentials() throws IOException {
            return ClusterCredentials.openDirectory(path);
        }
    }

    static final class HostOption {
        @Option(
                names = "--host",
                split = ",",
                paramLabel = "HOST",
                description = "A name, IP address or *.DOMAIN by which nodes and clients reach a node; repeat for"
                        + " several. Loopback is always included.")
        List<String> hosts = new ArrayList<>();
    }

    @Command(name = "create", description = "Creates a certificate authority, a node certificate and an admin key.")
    void createCredentials(@Mixin DirectoryOption directory, @Mixin HostOption host)
            throws IOException, GeneralSecurityException {
        ClusterCredentials credentials = ClusterCredentials.createDirectory(directory.path, host.hosts);
        printResult("For nodes:   --credentials " + credentials.getNodeDirectory());
        printResult("For clients: --ca-file " + NodeCredentials.getAuthorityPath(directory.path) + " --api-key-file "
                + credentials.getAdminKeyPath());
        printAdvice("Copy only " + credentials.getNodeDirectory() + " to the nodes' machines.");
    }

    @Command(name = "issue-certificate", description = "Issues a node certificate, to renew one or to add hosts.")
    void issueCertificate(
            @Mixin DirectoryOption directory,
            @Mixin HostOption host,
            @Option(names = "--output", paramLabel = "DIR", description = "Default: the subdirectory 'node'.") @Nullable
                    Path output)
            throws IOException, GeneralSecurityException {
        if (host.hosts.isEmpty()) {
            throw new IllegalArgumentException("--host is required: list every host that the certificate is for");
        }
        ClusterCredentials credentials = directory.openCredentials();
        Path nodeDirectory = output == null ? credentials.getNodeDirectory() : output;
        credentials.issueCertificate(host.hosts, nodeDirectory);
        printResult("For nodes: --credentials " + nodeDirectory);
    }

    @Command(name = "add-key", description = "Prints a new API key. Only its hash is stored.")
    void addKey(
            @Mixin DirectoryOption directory,
            @Option(names = "--name", required = true, paramLabel = "NAME", description = "Identifies the key.")
                    String name,
            @Option(
                            names = "--access",
                            required = true,
                            paramLabel = "LEVEL",
                            description = "monitor, read, write or admin.")
                    Access access,
            @Option(
                            names = "--collections",
                            required = true,
                            split = ",",
                            paramLabel = "PATTERN",
                            description = "Names, or prefixes followed by *. '*' covers every collection.")
                    List<String> collectionPatterns)
            throws IOException {
        ClusterCredentials credentials = directory.openCredentials();
        printResult(credentials.addKey(name, access, collectionPatterns));
        printDistributionAdvice(credentials);
    }

    @Command(name = "revoke-key", description = "Removes an API key.")
    void revokeKey(
            @Mixin DirectoryOption directory,
            @Option(names = "--name", required = true, paramLabel = "NAME", description = "The key's name.")
                    String name)
            throws IOException {
        ClusterCredentials credentials = directory.openCredentials();
        credentials.revokeKey(name);
        printDistributionAdvice(credentials);
    }

    @Command(name = "list-keys", description = "Prints each API key's name, id, access level and collections.")
    void listKeys(@Mixin DirectoryOption directory) throws IOException {
        ClusterCredentials credentials = directory.openCredentials();
        credentials.readKeyFile().errors().forEach(error -> printAdvice("warning: ignoring " + error));
        for (ApiKey key : credentials.listKeys()) {
            printResult(String.join(
                    "\t",
                    key.name(),
                    key.getId(),
                    key.access().getWireName(),
                    String.join(",", key.collectionPatterns())));
        }
    }

    private void printDistributionAdvice(ClusterCredentials credentials) {
        printAdvice("The change takes effect on a broker once it has the new " + credentials.getApiKeyPath() + ".");
    }

    private void printResult(String line) {
        spec.commandLine().getOut().println(line);
    }

    private void printAdvice(String line) {
        spec.commandLine().getErr().println(line);
    }
}
