package io.tidemark.broker.warmup;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.api.proto.AnalyzerKind;
import io.tidemark.api.proto.Collection;
import io.tidemark.api.proto.Operation;
import io.tidemark.api.proto.StoredDocument;
import io.tidemark.broker.api.search.ReadParser;
import io.tidemark.broker.api.search.SearchResponse;
import io.tidemark.broker.api.write.WriteParser;
import io.tidemark.broker.search.SamplePage;
import io.tidemark.broker.search.SearchRequest;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Loads the request path's classes at once and without data, for a cluster that is too small for a {@link WarmUp}. */
public final class RequestClassPreloader {
    private static final Logger LOGGER = LoggerFactory.getLogger(RequestClassPreloader.class);
    private static final int SOCKET_TIMEOUT_MS = 5_000;
    // The accent loads the Unicode tokenizer's tables.
    private static final String SEARCH = """
            {"query": "Refund for the café", "filter": {"and": [{"field": "a", "eq": "b"}, {"field": "c", "gte": 1}]}}""";
    private static final String WRITE = """
            {"upserts": [{"id": "a", "text": "Refund for a kettle", "attributes": {"a": "b", "c": 1, "d": ["e"]}}]}""";
    private static final Collection COLLECTION =
            Collection.newBuilder().setAnalyzer(AnalyzerKind.MULTILINGUAL).build();
    private static final String PROBE = "GET /healthz HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n";

    private RequestClassPreloader() {}

    public static void exerciseCodecs() {
        SearchRequest request = ReadParser.parseSearch(SEARCH.getBytes(UTF_8)).bindCollection(COLLECTION);
        new SearchResponse(SamplePage.createPage(request, createDocument()))
                .writeObject(OutputStream.nullOutputStream());
    }

    static StoredDocument createDocument() {
        Operation upsert = WriteParser.parseWrite(WRITE.getBytes(UTF_8))
                .operations()
                .getFirst()
                .build();
        return StoredDocument.newBuilder()
                .setId(upsert.getId())
                .setText(upsert.getText())
                .setAttributes(upsert.getAttributes())
                .build();
    }

    /** Sends one liveness probe to the broker's own port. */
    public static void exerciseListener(String host, int port) {
        try (Socket socket = new Socket()) {
            socket.connect(new InetSocketAddress(host, port), SOCKET_TIMEOUT_MS);
            socket.setSoTimeout(SOCKET_TIMEOUT_MS);
            socket.getOutputStream().write(PROBE.getBytes(UTF_8));
            socket.shutdownOutput();
            socket.getInputStream().transferTo(OutputStream.nullOutputStream());
        } catch (IOException e) {
            LOGGER.warn("The warm-up request to {}:{} failed; the first requests may be slow", host, port, e);
        }
    }
}
