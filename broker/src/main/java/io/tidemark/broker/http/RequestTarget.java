package io.tidemark.broker.http;

import io.grpc.netty.shaded.io.netty.handler.codec.http.QueryStringDecoder;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/** The URL of a request line. {@code rawPath} keeps its percent escapes, so an escape cannot change a request's route. */
record RequestTarget(String rawPath, Map<String, List<String>> parameters) {
    /** Starts the absolute form, which proxies send (RFC 9112, section 3.2.2). */
    private static final Pattern ORIGIN = Pattern.compile("^https?://[^/?]*", Pattern.CASE_INSENSITIVE);

    static RequestTarget parseTarget(String target) {
        QueryStringDecoder decoder = new QueryStringDecoder(
                target.startsWith("/") ? target : ORIGIN.matcher(target).replaceFirst(""));
        try {
            if (target.indexOf('%') >= 0) {
                var _ = decoder.path();
            }
            return new RequestTarget(decoder.rawPath(), decoder.parameters());
        } catch (IllegalArgumentException _) {
            throw RequestDecoder.createMalformedFailure("check the URL's percent escapes");
        }
    }
}
