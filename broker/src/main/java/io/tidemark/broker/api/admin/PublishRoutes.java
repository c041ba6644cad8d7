package io.tidemark.broker.api.admin;

import io.tidemark.api.CollectionNames;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.cluster.ClusterView;
import io.tidemark.api.proto.Collection;
import io.tidemark.api.proto.CreateCollection;
import io.tidemark.api.proto.PublishCollection;
import io.tidemark.broker.catalog.CollectionService;
import io.tidemark.broker.catalog.Commands;
import io.tidemark.broker.http.Exchange;
import io.tidemark.broker.http.JsonRoute;
import io.tidemark.broker.http.Method;
import io.tidemark.broker.json.JsonBody;
import io.tidemark.broker.json.JsonInput;
import io.tidemark.broker.json.Responses;
import io.tidemark.broker.search.ReadOpener;
import io.tidemark.query.Deadline;
import java.util.List;

/** Builds a collection under a hidden name, and publishes it. See {@code journal/publish-at-one-timestamp.md}. */
public record PublishRoutes(ClusterView view, CollectionService collections, ReadOpener opener) {
    public List<JsonRoute> listRoutes() {
        String path = "/v1/collections/*";
        return List.of(
                new JsonRoute(Method.POST, path + "/hidden", "create_hidden_collection", this::createHiddenCollection),
                new JsonRoute(Method.POST, path + "/renew", "renew_hidden_collection", this::renewHiddenCollection),
                new JsonRoute(
                        Method.POST,
                        path + "/replace",
                        "replace_collection",
                        Exchange.DEADLINE_PARAMETERS,
                        this::replaceCollection));
    }

    private JsonBody createHiddenCollection(Exchange exchange) {
        String name = CollectionNames.createHiddenName(Exchange.checkCollectionName(exchange.pathParameter()));
        CreateCollection command =
                PublishParser.parseHiddenCollection(name, exchange.readBody(), view.getPartitionCount());
        return Responses.describeCollection(
                collections.createCollection(command, Long.MAX_VALUE, exchange.createChangeDeadline()));
    }

    private JsonBody renewHiddenCollection(Exchange exchange) {
        String name = exchange.getCollectionName();
        long ttlMs = PublishParser.parseRenewal(exchange.readBody());
        return Responses.describeCollection(collections.renewCollection(name, ttlMs, exchange.createChangeDeadline()));
    }

    private JsonBody replaceCollection(Exchange exchange) {
        long commitDeadlineTs = exchange.getCommitDeadlineTs();
        // This comes first, because clients read the cluster's timestamp with deadline 0, any name and no source.
        Commands.checkClientDeadline(view, commitDeadlineTs);
        String name = Exchange.checkCollectionName(exchange.pathParameter());
        PublishParser.Replacement request = PublishParser.parseReplacement(exchange.readBody());
        String sourceName = Exchange.checkHiddenOrVisibleName(request.sourceName());
        exchange.checkCollectionAccess(sourceName);
        Deadline deadline = exchange.createChangeDeadline();
        try {
            return Responses.describeCollection(
                    publishSource(sourceName, name, request.conditions(), commitDeadlineTs, deadline));
        } catch (TidemarkException e) {
            // An earlier attempt, whose response was lost, may have published the source.
            Collection published = collections.findPublished(name, sourceName);
            if (published == null || e.getCode() != ErrorCode.COLLECTION_NOT_FOUND) {
                throw e;
            }
            return Responses.describeCollection(published);
        }
    }

    /** Resolves {@code sourceName} again if a reindex or a replacement switches it meanwhile. */
    private Collection publishSource(
            String sourceName, String name, PublishCollection conditions, long commitDeadlineTs, Deadline deadline) {
        Collection source = collections.getCurrentCollection(sourceName, deadline);
        long latestTs = view.getLatestCut().getTs();
        if (conditions.getIfUnchangedAfterTs() > latestTs) {
            throw JsonInput.createFailure("'if_unchanged_after_ts' is " + conditions.getIfUnchangedAfterTs()
                    + ", which is above the latest timestamp " + latestTs);
        }
        while (true) {
            try {
                // Otherwise the searches of the name would wait for the readers to index the source's last writes.
                opener.awaitIndexed(source, deadline);
                return collections.publishCollection(source, name, conditions, commitDeadlineTs, deadline);
            } catch (TidemarkException e) {
                if (e.getCode() != ErrorCode.COLLECTION_NOT_FOUND) {
                    throw e;
                }
                long previousId = source.getId();
                source = collections.getCurrentCollection(sourceName, deadline);
                if (!view.isCollectionReplaced(previousId)) {
                    throw e;
                }
            }
        }
    }
}
