package io.tidemark.storage;

import com.google.common.base.Throwables;
import com.google.common.collect.Maps;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import javax.xml.stream.XMLStreamException;
import software.amazon.awssdk.auth.credentials.AnonymousCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.auth.credentials.ContainerCredentialsProvider;
import software.amazon.awssdk.auth.credentials.InstanceProfileCredentialsProvider;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.client.builder.AwsClientBuilder;
import software.amazon.awssdk.awscore.client.builder.AwsSyncClientBuilder;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.LegacyMd5Plugin;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.endpoints.S3EndpointProvider;
import software.amazon.awssdk.services.sts.StsClient;
import software.amazon.awssdk.services.sts.auth.StsAssumeRoleCredentialsProvider;
import software.amazon.awssdk.services.sts.auth.StsWebIdentityTokenFileCredentialsProvider;
import software.amazon.awssdk.utils.SdkAutoCloseable;

/**
 * An S3 client and its credentials, configured by environment variables. The SDK's default provider chain is not used:
 * a credential service is contacted only at an address that a variable names.
 */
final class S3Connection implements AutoCloseable {
    private static final String ACCESS_KEY = "AWS_ACCESS_KEY_ID";
    private static final String SECRET_KEY = "AWS_SECRET_ACCESS_KEY";
    private static final String ROLE = "AWS_ROLE_ARN";
    private static final String TOKEN_FILE = "AWS_WEB_IDENTITY_TOKEN_FILE";
    private static final String CONTAINER_ENDPOINT = "AWS_CONTAINER_CREDENTIALS_FULL_URI";
    private static final String INSTANCE_ENDPOINT = "AWS_EC2_METADATA_SERVICE_ENDPOINT";
    private static final String S3_ENDPOINT = "AWS_ENDPOINT_URL";
    private static final String S3_SERVICE_ENDPOINT = "AWS_ENDPOINT_URL_S3";
    private static final String STS_ENDPOINT = "AWS_ENDPOINT_URL_STS";
    private static final String BACKUP_PREFIX = "BACKUP_";

    private final Map<String, String> environment;
    private final Deque<SdkAutoCloseable> resources = new ArrayDeque<>();
    private final SdkHttpClient httpClient;
    private final S3Client client;

    /** Sends no request. Throws {@link IllegalArgumentException} if a variable is missing or malformed. */
    S3Connection(Map<String, String> environment, Duration idleTimeout) {
        this.environment = Map.copyOf(Maps.filterEntries(
                environment,
                variable -> variable.getKey().startsWith("AWS_")
                        && !variable.getValue().isBlank()));
        httpClient = addResource(new IdleTimeoutHttpClient(idleTimeout));
        try {
            client = addResource(createClient());
        } catch (RuntimeException failure) {
            close();
            throw failure;
        }
    }

    S3Client getClient() {
        return client;
    }

    /** Returns empty for AWS. Without an endpoint variable, the SDK reads system properties and profiles. */
    Optional<URI> findEndpoint() {
        return client.serviceClientConfiguration().endpointOverride();
    }

    /**
     * Returns the variables {@code BACKUP_AWS_*} as {@code AWS_*}, or {@code environment} if it has none. The former always
     * name an endpoint, because the SDK would otherwise use the store's from the process's variables.
     */
    static Map<String, String> selectBackupVariables(Map<String, String> environment) {
        Map<String, String> selected = environment.entrySet().stream()
                .filter(variable -> variable.getKey().startsWith(BACKUP_PREFIX + "AWS_")
                        && !variable.getValue().isBlank())
                .collect(Collectors.toMap(
                        variable -> variable.getKey().substring(BACKUP_PREFIX.length()),
                        Map.Entry::getValue,
                        (first, _) -> first,
                        HashMap::new));
        if (selected.isEmpty()) {
            return environment;
        }
        selected.forEach((name, value) -> {
            if (name.startsWith("AWS_CONTAINER_") && !value.equals(environment.get(name))) {
                throw new IllegalArgumentException(
                        "BACKUP_AWS_CONTAINER_* must equal AWS_CONTAINER_*, because a process"
                                + " has one container role, but " + name
                                + " differs; set BACKUP_AWS_ROLE_ARN for another role");
            }
        });
        if (!selected.containsKey(S3_ENDPOINT) && !selected.containsKey(S3_SERVICE_ENDPOINT)) {
            selected.put(S3_SERVICE_ENDPOINT, resolveAwsEndpoint(selected).toString());
        }
        return selected;
    }

    private static URI resolveAwsEndpoint(Map<String, String> variables) {
        return S3EndpointProvider.defaultProvider()
                .resolveEndpoint(parameters -> parameters
                        .region(getRegion(variables))
                        .useFips(Boolean.parseBoolean(variables.get("AWS_USE_FIPS_ENDPOINT")))
                        .useDualStack(Boolean.parseBoolean(variables.get("AWS_USE_DUALSTACK_ENDPOINT"))))
                .join()
                .endpointUrl()
                .toUri();
    }

    private static Region getRegion(Map<String, String> variables) {
        return Region.of(variables.getOrDefault("AWS_REGION", "us-east-1"));
    }

    /** Returns true if both use the same server and credentials, so that one request can read and write both stores. */
    boolean hasSameAccess(S3Connection other) {
        return environment.equals(other.environment);
    }

    private S3Client createClient() {
        S3ClientBuilder builder = configureClient(S3Client.builder(), createCredentials())
                // MinIO before 2025 refuses a DeleteObjects request without Content-MD5.
                .addPlugin(LegacyMd5Plugin.create())
                // Some S3 servers refuse the SDK's default trailing checksums.
                .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED);
        if (environment.containsKey(S3_ENDPOINT) || environment.containsKey(S3_SERVICE_ENDPOINT)) {
            // The SDK would read these from the process's variables, and refuse them beside an endpoint.
            builder.fipsEnabled(false).dualstackEnabled(false);
        }
        if (environment.containsKey(S3_ENDPOINT)) {
            builder.endpointOverride(parseUrl(S3_ENDPOINT)).forcePathStyle(true);
        } else if (environment.containsKey(S3_SERVICE_ENDPOINT)) {
            builder.endpointOverride(parseUrl(S3_SERVICE_ENDPOINT));
        }
        return builder.build();
    }

    private <C, B extends AwsClientBuilder<B, C> & AwsSyncClientBuilder<B, C>> B configureClient(
            B builder, AwsCredentialsProvider credentials) {
        return builder.credentialsProvider(credentials)
                .httpClient(httpClient)
                // Without these two, the SDK may ask the instance metadata service.
                .region(getRegion(environment))
                .defaultsMode(DefaultsMode.STANDARD)
                .overrideConfiguration(configuration -> configuration.retryStrategy(
                        strategy -> strategy.retryOnException(S3Connection::isBrokenResponse)));
    }

    /** The SDK does not retry a response that stalls or ends while it parses the body. */
    private static boolean isBrokenResponse(Throwable failure) {
        return Throwables.getCausalChain(failure).stream().anyMatch(XMLStreamException.class::isInstance);
    }

    private AwsCredentialsProvider createCredentials() {
        AwsCredentialsProvider source = createSourceCredentials();
        if (!environment.containsKey(ROLE) || environment.containsKey(TOKEN_FILE)) {
            return source;
        }
        return addResource(StsAssumeRoleCredentialsProvider.builder()
                .stsClient(createStsClient(source))
                .refreshRequest(
                        request -> request.roleArn(environment.get(ROLE)).roleSessionName(getSessionName()))
                .build());
    }

    /** The order is that of the SDK's default chain. */
    private AwsCredentialsProvider createSourceCredentials() {
        String accessKey = environment.get(ACCESS_KEY);
        if (accessKey != null) {
            String secretKey = requireVariable(SECRET_KEY, ACCESS_KEY);
            String sessionToken = environment.get("AWS_SESSION_TOKEN");
            return StaticCredentialsProvider.create(
                    sessionToken == null
                            ? AwsBasicCredentials.create(accessKey, secretKey)
                            : AwsSessionCredentials.create(accessKey, secretKey, sessionToken));
        }
        if (environment.containsKey(TOKEN_FILE)) {
            return addResource(StsWebIdentityTokenFileCredentialsProvider.builder()
                    .roleArn(requireVariable(ROLE, TOKEN_FILE))
                    .roleSessionName(getSessionName())
                    .webIdentityTokenFile(Path.of(environment.get(TOKEN_FILE)))
                    .stsClient(createStsClient(AnonymousCredentialsProvider.create()))
                    .build());
        }
        if (environment.containsKey(CONTAINER_ENDPOINT)) {
            // The SDK reads the variable itself. This replaces the built-in host that it would use for a relative URI.
            URI url = parseUrl(CONTAINER_ENDPOINT);
            return addResource(ContainerCredentialsProvider.builder()
                    .endpoint(url.getScheme() + "://" + url.getRawAuthority())
                    .build());
        }
        if (environment.containsKey(INSTANCE_ENDPOINT)) {
            return addResource(InstanceProfileCredentialsProvider.builder()
                    .endpoint(parseUrl(INSTANCE_ENDPOINT).toString())
                    .build());
        }
        throw new IllegalArgumentException(
                "An s3:// object store needs credentials: set the environment variables %s and %s, or one of %s, %s and %s"
                        .formatted(ACCESS_KEY, SECRET_KEY, TOKEN_FILE, CONTAINER_ENDPOINT, INSTANCE_ENDPOINT));
    }

    private StsClient createStsClient(AwsCredentialsProvider credentials) {
        requireVariable(STS_ENDPOINT, ROLE);
        return addResource(configureClient(StsClient.builder(), credentials)
                .endpointOverride(parseUrl(STS_ENDPOINT))
                .build());
    }

    private String getSessionName() {
        return environment.getOrDefault("AWS_ROLE_SESSION_NAME", "tidemark");
    }

    private String requireVariable(String name, String dependentName) {
        String value = environment.get(name);
        if (value == null) {
            throw new IllegalArgumentException(
                    "The environment variable " + dependentName + " is set, so " + name + " must be set too");
        }
        return value;
    }

    private URI parseUrl(String name) {
        String value = environment.getOrDefault(name, "");
        if (!value.matches("(?i)https?://[^/\\s]\\S*")) {
            throw new IllegalArgumentException(name + " must be an http:// or https:// URL, but is '" + value + "'");
        }
        return URI.create(value);
    }

    private <T extends SdkAutoCloseable> T addResource(T resource) {
        resources.push(resource);
        return resource;
    }

    @Override
    public void close() {
        resources.forEach(SdkAutoCloseable::close);
    }
}
