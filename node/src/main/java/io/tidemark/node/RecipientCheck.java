package io.tidemark.node;

import com.google.common.util.concurrent.RateLimiter;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ForwardingClientCall.SimpleForwardingClientCall;
import io.grpc.ForwardingClientCallListener.SimpleForwardingClientCallListener;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes each call of a node name the advertised address of its recipient. A DNS name can still resolve to an IP address
 * that another node has taken, and nodes may share a certificate, so neither the connection nor TLS identifies the peer.
 */
final class RecipientCheck implements ClientInterceptor {
    private static final Logger LOG = LoggerFactory.getLogger(RecipientCheck.class);
    /** The intended recipient in a request's headers, and the actual one in the trailers of a refusal. */
    private static final Metadata.Key<String> RECIPIENT =
            Metadata.Key.of("tidemark-recipient", Metadata.ASCII_STRING_MARSHALLER);

    private final String recipient;
    private final Runnable reconnect;
    private final RateLimiter reconnectRate = RateLimiter.create(1);
    private final RateLimiter warningRate = RateLimiter.create(0.1);

    /** @param reconnect makes later calls resolve {@code recipient} again, and use a new connection */
    RecipientCheck(String recipient, Runnable reconnect) {
        this.recipient = recipient;
        this.reconnect = reconnect;
    }

    /** A call for another node reaches no handler, and fails as if that node were down. An operator's call names none. */
    static ServerInterceptor createServerInterceptor(String ownAddress) {
        return new ServerInterceptor() {
            @Override
            public <Q, R> ServerCall.Listener<Q> interceptCall(
                    ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
                String recipient = headers.get(RECIPIENT);
                if (recipient == null || recipient.equals(ownAddress)) {
                    return next.startCall(call, headers);
                }
                Metadata trailers = new Metadata();
                trailers.put(RECIPIENT, ownAddress);
                call.close(
                        Status.UNAVAILABLE.withDescription(
                                "A call to " + recipient + " reached the node with the address " + ownAddress),
                        trailers);
                return new ServerCall.Listener<>() {};
            }
        };
    }

    @Override
    public <Q, R> ClientCall<Q, R> interceptCall(MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
        return new SimpleForwardingClientCall<>(next.newCall(method, options)) {
            @Override
            public void start(Listener<R> listener, Metadata headers) {
                headers.put(RECIPIENT, recipient);
                super.start(
                        new SimpleForwardingClientCallListener<>(listener) {
                            @Override
                            public void onClose(Status status, Metadata trailers) {
                                if (trailers.containsKey(RECIPIENT)) {
                                    handleRefusal(status);
                                }
                                super.onClose(status, trailers);
                            }
                        },
                        headers);
            }
        };
    }

    private void handleRefusal(Status status) {
        if (warningRate.tryAcquire()) {
            LOG.warn(
                    "{}. Either DNS is out of date, or --controllers differs from that node's --host and --rpc-port",
                    status.getDescription());
        }
        // gRPC resolves a name again only after its connection has failed.
        if (reconnectRate.tryAcquire()) {
            reconnect.run();
        }
    }
}
