package io.tidemark.broker.http;

import com.google.common.net.HostAndPort;
import com.google.common.net.InetAddresses;
import io.helidon.http.Header;
import io.helidon.http.HeaderName;
import io.helidon.http.HeaderNames;
import io.helidon.http.HeaderValues;
import io.helidon.http.Headers;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps web pages from using the API through a visitor's browser. Any Content-Type is accepted, so a cross-origin POST
 * needs no preflight and must be refused here. With DNS rebinding the origin matches, but the Host does not.
 */
final class BrowserGuard {
    /** A page may load only this broker's files, run no inline code, assign no markup, and appear in no frame. */
    static final List<Header> CONTENT_HEADERS = List.of(
            HeaderValues.createCached(
                    "Content-Security-Policy",
                    "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self';"
                            + " base-uri 'none'; form-action 'none'; frame-ancestors 'none';"
                            + " require-trusted-types-for 'script'; trusted-types 'none'"),
            HeaderValues.createCached("X-Content-Type-Options", "nosniff"),
            HeaderValues.createCached("Cross-Origin-Resource-Policy", "same-origin"),
            HeaderValues.createCached("Cross-Origin-Opener-Policy", "same-origin"),
            HeaderValues.createCached(HeaderNames.CACHE_CONTROL, "no-cache"));

    private static final HeaderName FETCH_SITE = HeaderNames.create("Sec-Fetch-Site");

    private final boolean requiresLoopbackHost;
    /** Saves parsing the same header on each request. */
    private volatile @Nullable String acceptedHost;

    /** @param requiresLoopbackHost true without TLS; a certificate makes DNS rebinding fail in the handshake */
    BrowserGuard(boolean requiresLoopbackHost) {
        this.requiresLoopbackHost = requiresLoopbackHost;
    }

    /** Refuses what another origin can send without an Origin header: an image, a script, a frame or a link. */
    static void checkFetchSite(Headers headers) {
        if (headers.contains(FETCH_SITE)) {
            String site = headers.get(FETCH_SITE).get();
            if (!site.equals("same-origin") && !site.equals("none")) {
                throw new TidemarkException(
                        ErrorCode.FORBIDDEN,
                        "Cross-origin requests are refused, and Sec-Fetch-Site is '" + site
                                + "'; call the API from a server");
            }
        }
    }

    void checkHeaders(Headers headers) {
        String host = headers.first(HeaderNames.HOST).orElse("");
        if (requiresLoopbackHost && !host.equals(acceptedHost)) {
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
