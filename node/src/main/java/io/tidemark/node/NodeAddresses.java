package io.tidemark.node;

import com.google.common.net.HostAndPort;
import com.google.common.net.InetAddresses;
import java.security.Security;

/** Nodes compare RPC addresses as strings, so each address has one spelling: {@code host:port} or {@code [ipv6]:port}. */
public final class NodeAddresses {
    private static final String DNS_CACHE_SECONDS = "1";

    private NodeAddresses() {}

    /** Accepts an IPv6 address with or without brackets, and returns its shortest form without them. */
    public static String normalizeHost(String host) {
        String bareHost = host.replaceFirst("^\\[(.*)]$", "$1");
        // A scope names a network interface, which other machines lack.
        return !bareHost.contains("%") && InetAddresses.isInetAddress(bareHost)
                ? InetAddresses.toAddrString(InetAddresses.forString(bareHost))
                : bareHost;
    }

    public static String formatAddress(String host, int port) {
        return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
    }

    /** @param option the command-line option that an error message names */
    public static String normalizeAddress(String option, String address) {
        try {
            HostAndPort parsed = HostAndPort.fromString(address.strip()).requireBracketsForIPv6();
            return formatAddress(normalizeHost(parsed.getHost()), parsed.getPort());
        } catch (IllegalArgumentException | IllegalStateException failure) {
            throw new IllegalArgumentException(
                    option + " must be HOST:PORT or [IPV6_ADDRESS]:PORT, but has '" + address + "'", failure);
        }
    }

    /**
     * Lets this process find a node whose name has moved to another IP address. By default the JVM and gRPC each cache
     * a lookup for 30 s. Call it before the first lookup.
     */
    public static void shortenDnsCaching() {
        Security.setProperty("networkaddress.cache.ttl", DNS_CACHE_SECONDS);
        Security.setProperty("networkaddress.cache.negative.ttl", DNS_CACHE_SECONDS);
        // gRPC reads the system property.
        System.setProperty("networkaddress.cache.ttl", DNS_CACHE_SECONDS);
    }
}
