package io.tidemark.broker.json;

import io.tidemark.api.proto.ChangeTopology;

/** Parses the bodies of the requests that change the cluster's topology. */
public final class TopologyParser {
    private static final int MAX_REPLICA_COUNT = 1000;
    private static final int MAX_LOG_SHARD_COUNT = 64;

    private TopologyParser() {}

    public static ChangeTopology parseDrain(byte[] body) {
        return JsonInput.parseBody(body, input -> {
            ChangeTopology.Builder change = ChangeTopology.newBuilder().setIsDraining(true);
            for (String name = input.readFieldName(); name != null; name = input.readFieldName()) {
                switch (name) {
                    case "node" -> change.setNodeName(input.readString());
                    case "draining" -> change.setIsDraining(input.readBoolean());
                    default -> throw input.refuseField("node or draining");
                }
            }
            if (change.getNodeName().isEmpty()) {
                throw JsonInput.createFailure("'node' is required; pass a name from GET /v1/status");
            }
            return change.build();
        });
    }

    public static ChangeTopology parseReplicaCounts(byte[] body) {
        return JsonInput.parseBody(body, input -> {
            ChangeTopology.Builder change = ChangeTopology.newBuilder();
            for (String name = input.readFieldName(); name != null; name = input.readFieldName()) {
                switch (name) {
                    case "keyword" -> change.setKeywordReplicaCount(input.readOptionalInteger(1, MAX_REPLICA_COUNT, 0));
                    case "vector" -> change.setVectorReplicaCount(input.readOptionalInteger(1, MAX_REPLICA_COUNT, 0));
                    default -> throw input.refuseField("keyword or vector");
                }
            }
            if (change.getKeywordReplicaCount() == 0 && change.getVectorReplicaCount() == 0) {
                throw JsonInput.createFailure("'keyword' or 'vector' is required; pass that lane's replica count");
            }
            return change.build();
        });
    }

    public static ChangeTopology parseLogShardCount(byte[] body) {
        return JsonInput.parseBody(body, input -> {
            int shardCount = 0;
            for (String name = input.readFieldName(); name != null; name = input.readFieldName()) {
                if (!name.equals("count")) {
                    throw input.refuseField("count");
                }
                shardCount = input.readOptionalInteger(1, MAX_LOG_SHARD_COUNT, 0);
            }
            if (shardCount == 0) {
                throw JsonInput.createFailure("'count' is required; pass the total number of log shards");
            }
            return ChangeTopology.newBuilder().setLogShardCount(shardCount).build();
        });
    }
}
