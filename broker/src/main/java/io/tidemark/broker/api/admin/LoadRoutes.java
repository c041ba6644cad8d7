package io.tidemark.broker.api.admin;

import com.google.common.hash.Hashing;
import com.google.protobuf.InvalidProtocolBufferException;
import io.tidemark.api.CollectionNames;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.Limits;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.cluster.ControllerClient;
import io.tidemark.api.cluster.Release;
import io.tidemark.api.proto.ClusterStatus;
import io.tidemark.api.proto.Command;
import io.tidemark.api.proto.CommandResult;
import io.tidemark.api.proto.CreateCollection;
import io.tidemark.api.proto.LoadPhase;
import io.tidemark.api.proto.LoadStatus;
import io.tidemark.api.proto.ObjectStoreBinding;
import io.tidemark.api.proto.UpdateLoad;
import io.tidemark.broker.admission.RollbackGate;
import io.tidemark.broker.catalog.CollectionService;
import io.tidemark.broker.catalog.Commands;
import io.tidemark.broker.catalog.Futures;
import io.tidemark.broker.http.Exchange;
import io.tidemark.broker.http.JsonRoute;
import io.tidemark.broker.http.Method;
import io.tidemark.broker.json.JsonBody;
import io.tidemark.broker.json.JsonInput;
import io.tidemark.query.Deadline;
import java.util.Base64;
import java.util.List;
import java.util.UUID;
import java.util.function.Function;

/** The handler that the workers of a bulk load call. They run this release, so its messages are Protocol Buffers in Base64. */
record LoadRoutes(ControllerClient controller) {
    private static final int MAX_INPUT_COUNT = 10_000;

    List<JsonRoute> listRoutes() {
        return List.of(new JsonRoute(Method.POST, "/v1/admin/loads", "update_load", this::handleRequest));
    }

    private JsonBody handleRequest(Exchange exchange) {
        Function<Deadline, LoadStatus.Builder> action = JsonInput.parseBody(exchange.readBody(), this::readAction);
        RollbackGate.checkView(controller.getView());
        LoadStatus.Builder status = action.apply(exchange.createChangeDeadline());
        ObjectStoreBinding store = controller.getView().getObjectStore();
        status.setObjectStoreLocation(store.getLocation())
                .setObjectStoreEndpoint(store.getEndpoint())
                .setClusterPartitionCount(controller.getView().getPartitionCount());
        return json -> json.writeStringProperty(
                "status", Base64.getEncoder().encodeToString(status.build().toByteArray()));
    }

    private LoadStatus.Builder startLoad(CreateCollection command, boolean replaces, Deadline deadline) {
        CollectionService collections = new CollectionService(controller);
        String name = CollectionNames.getBaseName(command.getName());
        Futures.awaitController(controller.requestFreshCut(), deadline);
        if (collections.findPublished(name, command.getName()) != null) {
            throw new TidemarkException(
                    ErrorCode.COLLECTION_EXISTS,
                    "A load with this load_id has already published collection '" + name
                            + "'; give a new load another id");
        }
        if (!replaces && controller.getView().findCollection(name) != null) {
            throw new TidemarkException(
                    ErrorCode.COLLECTION_EXISTS,
                    "Collection '" + name
                            + "' exists; pass --replace to discard its documents, or add rows with `import`");
        }
        return LoadStatus.newBuilder().setCollection(collections.createCollection(command, Long.MAX_VALUE, deadline));
    }

    private LoadStatus.Builder updateLoad(UpdateLoad update, Deadline deadline) {
        Command command = Command.newBuilder().setUpdateLoad(update).build();
        CommandResult result = Commands.commitCommand(controller, command, Long.MAX_VALUE, deadline);
        LoadStatus.Builder status = result.getLoadStatus().toBuilder();
        if (status.getPhase() == LoadPhase.LOAD_PUBLISHING && status.getOwnedIndexesCount() > 0) {
            long loadedTs = status.getCollection().getLoadedTs();
            Commands.getStatusAfterCommit(controller, result.getTs(), deadline).getNodesList().stream()
                    .filter(ClusterStatus.Node::getIsAlive)
                    .map(ClusterStatus.Node::getReport)
                    .filter(report ->
                            report.getInstalledLoadTimestampsList().stream().anyMatch(ts -> ts < loadedTs))
                    .forEach(report -> status.addWaitingReaders(report.getNode().getName()));
        }
        return status;
    }

    private Function<Deadline, LoadStatus.Builder> readAction(JsonInput input) {
        Function<Deadline, LoadStatus.Builder> action = null;
        int protocolVersion = Release.NO_PROTOCOL_VERSION;
        for (String name = input.readFieldName(); name != null; name = input.readFieldName()) {
            switch (name) {
                case "protocol_version" -> {
                    protocolVersion = input.readOptionalInteger(0, Integer.MAX_VALUE, protocolVersion);
                    checkProtocolVersion(protocolVersion);
                }
                case "start" -> action = readStart(input);
                case "update" -> {
                    UpdateLoad update = readUpdate(input);
                    action = deadline -> updateLoad(update, deadline);
                }
                default -> throw input.refuseField("protocol_version, start or update");
            }
        }
        if (action == null) {
            throw JsonInput.createFailure("'start' or 'update' is required; use `tidemark bulk-load`");
        }
        checkProtocolVersion(protocolVersion);
        return action;
    }

    /** A worker writes segments itself, so one of another release would ignore settings that it does not know. */
    private static void checkProtocolVersion(int version) {
        if (version != Release.PROTOCOL_VERSION) {
            throw JsonInput.createFailure(Release.describeMismatch(version));
        }
    }

    private Function<Deadline, LoadStatus.Builder> readStart(JsonInput input) {
        input.requireObject();
        CreateCollection.Builder command = AdminParser.createDefaultSettings("")
                .setTtlMs(Limits.LOAD_TTL_MS)
                .setLoadInputCount(1);
        String loadId = UUID.randomUUID().toString();
        boolean replaces = false;
        for (String name = input.readFieldName(); name != null; name = input.readFieldName()) {
            switch (name) {
                case "collection" -> command.setName(input.readString());
                case "load_id" -> loadId = input.readString();
                case "input_count" -> command.setLoadInputCount(input.readOptionalInteger(1, MAX_INPUT_COUNT, 1));
                case "reindex" -> command.setIsReindexed(input.readBoolean());
                case "replace" -> replaces = input.readBoolean();
                case "origin" -> command.setOrigin(PublishParser.readOrigin(input));
                default ->
                    AdminParser.readSetting(
                            input,
                            name,
                            command,
                            controller.getView().getPartitionCount(),
                            "collection, load_id, input_count, replace, reindex, origin,  ");
            }
        }
        long suffix = Hashing.sha256().hashUnencodedChars(loadId).asLong();
        command.setName(CollectionNames.createHiddenName(Exchange.checkCollectionName(command.getName()), suffix));
        boolean dropsPredecessor = replaces;
        return deadline -> startLoad(AdminParser.buildSettings(command), dropsPredecessor, deadline);
    }

    private static UpdateLoad readUpdate(JsonInput input) {
        try {
            return UpdateLoad.parseFrom(Base64.getDecoder().decode(input.readString()));
        } catch (IllegalArgumentException | InvalidProtocolBufferException _) {
            throw input.refuseValue("is not an UpdateLoad message in Base64; use `tidemark bulk-load`");
        }
    }
}
