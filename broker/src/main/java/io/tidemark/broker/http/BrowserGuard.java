package io.tidemark.broker.http;

import com.google.common.net.HostAndPort;
import com.google.common.net.InetAddresses;
import io.grpc.netty.shaded.io.netty.handler.codec.http.HttpHeaderNames;
import io.grpc.netty.shaded.io.netty.handler.codec.http.HttpHeaders;
import io.grpc.netty.shaded.io.netty.util.AsciiString;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Keeps web pages from using the API through a visitor's browser. Any Content-Type is accepted, so a cross-origin POST
 * needs no preflight and must be refused here. With DNS rebinding the origin matches, but the Host does not.
 */
final class BrowserGuard {
    /** A page may load only this broker's files, run no inline code, assign no markup, and appear in no frame. */
    static final Map<String, String> CONTENT_HEADERS = Map.of(
            "Content-Security-Policy",
            "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self';"
                    + " base-uri 'none'; form-action 'none'; frame-ancestors 'none';"
                    + " require-trusted-types-for 'script'; trusted-types 'none'",
            "X-Content-Type-Options",
            "nosniff",
            "Cross-Origin-Resource-Policy",
            "same-origin",
            "Cross-Origin-Opener-Policy",
            "same-origin",
            "Cache-Control",
            "no-cache");

    private static final AsciiString FETCH_SITE = AsciiString.cached("Sec-Fetch-Site");

    private final boolean requiresLoopbackHost;
    /** Saves parsing the same header on each request. */
    private volatile @Nullable String acceptedHost;

    /** @param requiresLoopbackHost true without TLS; a certificate makes DNS rebinding fail in the handshake */
    BrowserGuard(boolean requiresLoopbackHost) {
        this.requiresLoopbackHost = requiresLoopbackHost;
    }

    /** Refuses what another origin can send without an Origin header: an image, a script, a frame or a link. */
    static void checkFetchSite(HttpHeaders headers) {
        if (headers.contains(FETCH_SITE)) {
            String site = headers.get(FETCH_SITE);
            if (!site.equals("same-origin") && !site.equals("none")) {
                throw new TidemarkException(
                        ErrorCode.FORBIDDEN,
                        "Cross-origin requests are refused, and Sec-Fetch-Site is '" + site
                                + "'; call the API from a server");
            }
        }
    }

    void checkHeaders(HttpHeaders headers) {
        String host = headers.get(HttpHeaderNames.HOST, "");
        if (requiresLoopbackHost && !host.equals(acceptedHost)) {
            if (!isLoopbackHost(host)) {
                throw new TidemarkException(
                        ErrorCode.FORBIDDEN,
                        "This broker listens on loopback, so the Host header must be localhost or a loopback address,"
                                + " but is '" + host + "'");
            }
            acceptedHost = host;
        }
        if (headers.contains(HttpHeaderNames.ORIGIN)) {
            String origin = headers.get(HttpHeaderNames.ORIGIN);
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
