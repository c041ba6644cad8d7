package io.tidemark.broker.api.admin;

import io.tidemark.api.Limits;
import io.tidemark.api.proto.ChangeTopology;
import io.tidemark.api.proto.ReplaceMember;
import io.tidemark.broker.json.JsonInput;

/** Parses the bodies of the requests that change the cluster's topology. */
public final class TopologyParser {
    private static final int MAX_REPLICA_COUNT = 1000;
    private static final int MAX_ADDRESS_LENGTH = 300;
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

    public static ChangeTopology parseReplacement(byte[] body) {
        return JsonInput.parseBody(body, input -> {
            ReplaceMember.Builder request = ReplaceMember.newBuilder();
            for (String name = input.readFieldName(); name != null; name = input.readFieldName()) {
                switch (name) {
                    case "old" -> request.setOldAddress(input.readString());
                    case "new" -> request.setNewAddress(input.readString());
                    default -> throw input.refuseField("old or new");
                }
            }
            checkAddress("old", request.getOldAddress());
            checkAddress("new", request.getNewAddress());
            if (request.getOldAddress().equals(request.getNewAddress())) {
                throw JsonInput.createFailure("'old' and 'new' are both " + request.getOldAddress()
                        + "; a node at the same address needs no replacement, so just start it");
            }
            return ChangeTopology.newBuilder().setReplaceMember(request).build();
        });
    }

    private static void checkAddress(String fieldName, String address) {
        if (address.isEmpty() || address.length() > MAX_ADDRESS_LENGTH) {
            throw JsonInput.createFailure("'" + fieldName + "' must have 1 to " + MAX_ADDRESS_LENGTH
                    + " characters; pass a node's address from GET /v1/status");
        }
    }

    public static ChangeTopology parseLogShardCount(byte[] body) {
        return ChangeTopology.newBuilder()
                .setLogShardCount(parseCount(body, MAX_LOG_SHARD_COUNT, "log shards"))
                .build();
    }

    public static ChangeTopology parsePartitionCount(byte[] body) {
        return ChangeTopology.newBuilder()
                .setPartitionCount(parseCount(body, Limits.MAX_PARTITION_COUNT, "partitions"))
                .build();
    }

    private static int parseCount(byte[] body, int maxCount, String unit) {
        return JsonInput.parseBody(body, input -> {
            int count = 0;
            for (String name = input.readFieldName(); name != null; name = input.readFieldName()) {
                if (!name.equals("count")) {
                    throw input.refuseField("count");
                }
                count = input.readOptionalInteger(1, maxCount, 0);
            }
            if (count == 0) {
                throw JsonInput.createFailure("'count' is required; pass the total number of " + unit);
            }
            return count;
        });
    }
}
