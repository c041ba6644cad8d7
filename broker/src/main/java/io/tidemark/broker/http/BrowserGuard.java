package io.tidemark.broker.http;

import com.google.common.net.HostAndPort;
import com.google.common.net.InetAddresses;
import io.helidon.http.HeaderNames;
import io.helidon.http.Headers;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import org.jspecify.annotations.Nullable;

/**
 * Keeps web pages from using the API through a visitor's browser. Any Content-Type is accepted, so a cross-origin POST
 * needs no preflight and must be refused here. With DNS rebinding the origin matches, but the Host does not.
 */
final class BrowserGuard {
    private final boolean isLoopbackListener;
    /** Saves parsing the same header on each request. */
    private volatile @Nullable String acceptedHost;

    BrowserGuard(boolean isLoopbackListener) {
        this.isLoopbackListener = isLoopbackListener;
    }

    void checkHeaders(Headers headers) {
        String host = headers.first(HeaderNames.HOST).orElse("");
        if (isLoopbackListener && !host.equals(acceptedHost)) {
            if (!isLoopbackHost(host)) {
                throw new TidemarkException(
                        ErrorCode.FORBIDDEN,
                        "This broker listens on loopback, so the Host header must be localhost or a loopback address,"
                                + " but is '" + host + "'");
            }
            acceptedHost = host;
        }
        if (headers.contains(HeaderNames.ORIGIN)) {
            String origin = headers.get(HeaderNames.ORIGIN).get();
            if (!origin.equalsIgnoreCase("http://" + host) && !origin.equalsIgnoreCase("https://" + host)) {
                throw new TidemarkException(
                        ErrorCode.FORBIDDEN,
                        "Cross-origin requests are refused, and Origin is '" + origin
                                + "'; call the API from a server");
            }
        }
    }

    /** Never resolves a name. */
    private static boolean isLoopbackHost(String hostHeader) {
        try {
            String host = HostAndPort.fromString(hostHeader).getHost();
            return host.equalsIgnoreCase("localhost")
                    || InetAddresses.forString(host).isLoopbackAddress();
        } catch (IllegalArgumentException e) {
            return false;
        }
    }
}
