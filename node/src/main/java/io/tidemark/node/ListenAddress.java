package io.tidemark.node;

import java.net.InetAddress;
import java.net.UnknownHostException;

/** Every listener gets its address here, so that none is reachable from another machine without credentials. */
public final class ListenAddress {
    private ListenAddress() {}

    public static InetAddress resolveHost(String host, boolean hasCredentials) throws UnknownHostException {
        InetAddress address = InetAddress.getAllByName(host)[0];
        if (address.isAnyLocalAddress()) {
            throw new IllegalArgumentException("--host " + host
                    + " cannot be advertised; pass the name or address by which other nodes reach this one");
        }
        if (!hasCredentials && !address.isLoopbackAddress()) {
            throw new IllegalArgumentException("--host " + host + " is not a loopback address, so --credentials is"
                    + " required; create them with `tidemark credentials create`");
        }
        return address;
    }
}
