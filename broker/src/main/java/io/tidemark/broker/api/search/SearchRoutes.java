package io.tidemark.broker.api.search;

import io.tidemark.broker.http.Exchange;
import io.tidemark.broker.http.JsonRoute;
import io.tidemark.broker.http.Method;
import io.tidemark.broker.http.ParsedRequestSizes;
import io.tidemark.broker.json.JsonBody;
import io.tidemark.broker.json.Responses;
import io.tidemark.broker.search.DocumentService;
import io.tidemark.broker.search.GetRequest;
import io.tidemark.broker.search.ScanRequest;
import io.tidemark.broker.search.SearchRequest;
import io.tidemark.broker.search.SearchService;
import java.util.List;

/** Searches, gets and scans a collection's documents. */
public record SearchRoutes(SearchService searches, DocumentService documents) {
    public List<JsonRoute> listRoutes() {
        String path = "/v1/collections/*";
        return List.of(
                new JsonRoute(Method.POST, path + "/search", "search", this::searchCollection),
                new JsonRoute(Method.POST, path + "/get", "get", this::getDocuments),
                new JsonRoute(Method.POST, path + "/scan", "scan", this::scanCollection));
    }

    private JsonBody searchCollection(Exchange exchange) {
        String name = exchange.getCollectionName();
        return new SearchResponse(ReadRunner.runRead(
                exchange,
                ReadParser::parseSearch,
                ParsedRequestSizes::estimateSearchBytes,
                SearchRequest::timeoutMs,
                (request, deadline) -> searches.searchCollection(name, request, deadline, exchange.memory())));
    }

    private JsonBody getDocuments(Exchange exchange) {
        String name = exchange.getCollectionName();
        return Responses.describeDocuments(ReadRunner.runRead(
                exchange,
                ReadParser::parseGet,
                ParsedRequestSizes::estimateGetBytes,
                GetRequest::timeoutMs,
                (request, deadline) -> documents.getDocuments(name, request, deadline, exchange.memory())));
    }

    private JsonBody scanCollection(Exchange exchange) {
        String name = exchange.getCollectionName();
        ScanRequest request = ReadParser.parseScan(exchange.readBody());
        return Responses.describeScan(documents.scanCollection(
                name, request, exchange.createDeadline(request.timeoutMs()), exchange.memory()));
    }
}
