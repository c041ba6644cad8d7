package io.tidemark.verifier.history;

import io.tidemark.client.ChangesResponse.Change;
import io.tidemark.client.CollectionInfo;
import io.tidemark.client.GetRequest;
import io.tidemark.client.GetResponse;
import io.tidemark.client.ScanRequest;
import io.tidemark.client.ScanResponse;
import io.tidemark.client.SearchRequest;
import io.tidemark.client.SearchResponse;
import io.tidemark.client.WriteRequest;
import io.tidemark.verifier.reference.ReferenceAnalyzer;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;

/**
 * The record of one collection from its creation.
 *
 * @param writes each deletes one unique id that starts with {@link #MARKER_PREFIX}, which identifies it in the feed
 * @param searches the consecutive pages of each search, and the failed requests between them
 * @param scans the consecutive pages of each scan, which may stop early
 * @param changes the change feed, in the order received, through every snapshot that a response names
 */
public record History(
        ReferenceAnalyzer analyzer,
        Map<String, Integer> textFieldWeights,
        Queue<Exchange<WriteRequest, Long>> writes,
        Queue<List<Exchange<SearchRequest, SearchResponse>>> searches,
        Queue<Exchange<GetRequest, GetResponse>> gets,
        Queue<Exchange<String, CollectionInfo>> counts,
        Queue<List<Exchange<ScanRequest, ScanResponse>>> scans,
        Queue<Change> changes) {
    public static final String MARKER_PREFIX = "marker-";

    public History(ReferenceAnalyzer analyzer, Map<String, Integer> textFieldWeights) {
        this(
                analyzer,
                textFieldWeights,
                new ConcurrentLinkedQueue<>(),
                new ConcurrentLinkedQueue<>(),
                new ConcurrentLinkedQueue<>(),
                new ConcurrentLinkedQueue<>(),
                new ConcurrentLinkedQueue<>(),
                new ConcurrentLinkedQueue<>());
    }

    public Stream<Exchange<?, ?>> streamReads() {
        return Stream.concat(
                Stream.concat(
                        searches.stream().flatMap(List::stream), scans.stream().flatMap(List::stream)),
                Stream.concat(gets.stream(), counts.stream()));
    }
}
