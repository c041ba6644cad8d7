package io.tidemark.node;

import com.google.common.util.concurrent.RateLimiter;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ForwardingClientCall.SimpleForwardingClientCall;
import io.grpc.ForwardingClientCallListener.SimpleForwardingClientCallListener;
import io.grpc.Grpc;
import io.grpc.HandlerRegistry;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerMethodDefinition;
import io.grpc.Status;
import io.tidemark.api.cluster.ClusterId;
import io.tidemark.api.cluster.Release;
import io.tidemark.api.proto.IdentityGrpc;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Prefixes the method name of every RPC with the cluster id and the protocol version. A call to a node with another
 * one reaches no handler, even if that node's release knows neither, and fails as if the node were down.
 */
public final class RpcNamespace implements ClientInterceptor {
    private static final Logger LOG = LoggerFactory.getLogger(RpcNamespace.class);
    private static final String IDENTITY_METHOD =
            IdentityGrpc.getGetIdentityMethod().getFullMethodName();
    private static final Pattern PREFIXED_METHOD = Pattern.compile("(" + ClusterId.REGEX + ")\\.(.*)");
    private static final Pattern VERSIONED_METHOD = Pattern.compile("v([0-9]{1,9})\\.(.*)");
    private static final String PROTOCOL_PREFIX = "v" + Release.PROTOCOL_VERSION + ".";
    private static final String REFUSAL_PREFIX = "Cluster ids differ: ";
    /** Servers of releases 0.5.0 and 0.6.0 send it too. */
    private static final String RELEASE_REFUSAL_TEXT = "run incompatible releases";

    private final RateLimiter warningRate = RateLimiter.create(0.1);
    private volatile @Nullable ClusterId clusterId;

    /** @param clusterId null leaves method names unchanged */
    public RpcNamespace(@Nullable ClusterId clusterId) {
        this.clusterId = clusterId;
    }

    @Nullable
    ClusterId findClusterId() {
        return clusterId;
    }

    void setClusterId(ClusterId clusterId) {
        this.clusterId = clusterId;
    }

    @Override
    public <Q, R> ClientCall<Q, R> interceptCall(MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
        ClusterId ownId = clusterId;
        if (ownId == null || method.getFullMethodName().equals(IDENTITY_METHOD)) {
            return next.newCall(method, options);
        }
        MethodDescriptor<Q, R> prefixed = method.toBuilder()
                .setFullMethodName(ownId + "." + PROTOCOL_PREFIX + method.getFullMethodName())
                .build();
        return new SimpleForwardingClientCall<>(next.newCall(prefixed, options)) {
            @Override
            public void start(Listener<R> listener, Metadata headers) {
                super.start(
                        new SimpleForwardingClientCallListener<>(listener) {
                            @Override
                            public void onClose(Status status, Metadata trailers) {
                                reportRefusal("to " + next.authority(), status);
                                super.onClose(status, trailers);
                            }
                        },
                        headers);
            }
        };
    }

    /** Returns a registry that serves {@code services} to this cluster only. */
    HandlerRegistry restrictServices(HandlerRegistry services) {
        return new HandlerRegistry() {
            @Override
            public ServerMethodDefinition<?, ?> lookupMethod(String name, @Nullable String authority) {
                Matcher prefixed = PREFIXED_METHOD.matcher(name);
                ClusterId callerId = prefixed.matches() ? new ClusterId(prefixed.group(1)) : null;
                ClusterId ownId = clusterId;
                if (!Objects.equals(callerId, ownId) && !name.equals(IDENTITY_METHOD)) {
                    return createRefusal(Status.UNAVAILABLE, describeIdMismatch(callerId, ownId));
                }
                if (callerId == null) {
                    return findService(name);
                }
                Matcher versioned = VERSIONED_METHOD.matcher(prefixed.group(2));
                int callerVersion =
                        versioned.matches() ? Integer.parseInt(versioned.group(1)) : Release.NO_PROTOCOL_VERSION;
                return callerVersion == Release.PROTOCOL_VERSION
                        ? findService(versioned.group(2))
                        : createRefusal(Status.UNAVAILABLE, Release.describeMismatch(callerVersion));
            }

            // gRPC would refuse a missing method before RecipientCheck has seen the call.
            private ServerMethodDefinition<?, ?> findService(String name) {
                ServerMethodDefinition<?, ?> method = services.lookupMethod(name);
                return method != null ? method : createRefusal(Status.UNIMPLEMENTED, "Method not found: " + name);
            }
        };
    }

    private static String describeIdMismatch(@Nullable ClusterId callerId, @Nullable ClusterId ownId) {
        boolean isStarting =
                ownId == null || ownId.equals(ClusterId.UNASSIGNED) || ClusterId.UNASSIGNED.equals(callerId);
        return isStarting
                ? "The caller or the server has not joined a cluster yet"
                : REFUSAL_PREFIX + "the server has " + ownId + ", and the caller "
                        + (callerId == null ? "none (release 0.3.0)" : callerId);
    }

    private ServerMethodDefinition<?, ?> createRefusal(Status code, String description) {
        Status status = code.withDescription(description);
        // No message is read, so any method descriptor serves.
        return ServerMethodDefinition.create(IdentityGrpc.getGetIdentityMethod(), (call, _) -> {
            reportRefusal("from " + call.getAttributes().get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR), status);
            call.close(status, new Metadata());
            return new ServerCall.Listener<>() {};
        });
    }

    /** Returns true if a running node of another cluster or release has sent {@code status}. */
    public static boolean isRefusal(Status status) {
        String description = status.getDescription();
        return description != null
                && (description.startsWith(REFUSAL_PREFIX) || description.contains(RELEASE_REFUSAL_TEXT));
    }

    private void reportRefusal(String peer, Status status) {
        if (isRefusal(status) && warningRate.tryAcquire()) {
            LOG.warn(
                    "A call {} was refused. {}. This process runs release {}",
                    peer,
                    status.getDescription(),
                    Release.VERSION);
        }
    }
}
