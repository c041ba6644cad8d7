package io.tidemark.broker.http;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.net.spi.InetAddressResolver;
import java.net.spi.InetAddressResolverProvider;
import java.util.stream.Stream;

/**
 * Disables reverse DNS in the whole JVM, which loads this class as a service. Helidon calls {@link InetAddress#getHostName}
 * on the peer of each HTTPS connection before the handshake, and no node uses the name. That call now returns the address.
 */
public final class ForwardOnlyResolverProvider extends InetAddressResolverProvider {
    @Override
    public InetAddressResolver get(Configuration configuration) {
        return new InetAddressResolver() {
            @Override
            public Stream<InetAddress> lookupByName(String host, LookupPolicy policy) throws UnknownHostException {
                return configuration.builtinResolver().lookupByName(host, policy);
            }

            @Override
            public String lookupByAddress(byte[] address) throws UnknownHostException {
                throw new UnknownHostException("Reverse DNS is disabled");
            }
        };
    }

    @Override
    public String name() {
        return "forward-only";
    }
}
