package io.tidemark.broker.usage;

import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Uninterruptibles;
import io.tidemark.api.cluster.ControllerClient;
import io.tidemark.api.cluster.Role;
import io.tidemark.api.proto.ClusterStatus;
import io.tidemark.api.proto.Collection;
import io.tidemark.api.proto.NodeInfo;
import io.tidemark.api.proto.UsageRequest;
import io.tidemark.api.proto.UsageResponse;
import io.tidemark.api.proto.UsageServiceGrpc;
import io.tidemark.broker.catalog.Futures;
import io.tidemark.node.NodeContext;
import io.tidemark.node.UsageCounters;
import io.tidemark.query.Deadline;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.stream.Stream;

/** Sums the {@link UsageCounters} of all live brokers and readers. Nodes send nothing until they are asked. */
public record UsageCollector(NodeContext context, ControllerClient controller) {
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);
    private static final List<String> COUNTING_ROLES = Stream.of(Role.BROKER, Role.KEYWORD_READER, Role.VECTOR_READER)
            .map(Role::getWireName)
            .toList();

    static final class Totals {
        private final long[] sums;
        /** The brokers and readers whose counts the sums lack. */
        int missingNodeCount;

        private Totals(int collectionCount) {
            sums = new long[collectionCount * UsageCounters.COUNTER_COUNT];
        }

        long getTotal(int collectionIndex, UsageCounters.Counter counter) {
            return sums[collectionIndex * UsageCounters.COUNTER_COUNT + counter.getIndex()];
        }

        private void addResponse(UsageResponse response) {
            for (int index = 0; index < sums.length; index++) {
                sums[index] += response.getTotals(index);
            }
        }
    }

    Totals collectTotals(List<Collection> collections, Deadline deadline) {
        UsageRequest request = UsageRequest.newBuilder()
                .addAllCollectionIds(Lists.transform(collections, Collection::getId))
                .build();
        Totals totals = new Totals(collections.size());
        totals.addResponse(context.getUsageCounters().readTotals(request));
        List<Future<UsageResponse>> calls = new ArrayList<>();
        for (ClusterStatus.Node node :
                Futures.awaitController(controller.getStatus(), deadline).getNodesList()) {
            NodeInfo info = node.getReport().getNode();
            if (info.getName().equals(context.getConfig().name())
                    || Collections.disjoint(info.getRolesList(), COUNTING_ROLES)) {
                continue;
            }
            if (node.getIsAlive()) {
                calls.add(UsageServiceGrpc.newFutureStub(context.getChannel(info.getAddress()))
                        .withDeadlineAfter(CALL_TIMEOUT)
                        .getUsage(request));
            } else {
                totals.missingNodeCount++;
            }
        }
        for (Future<UsageResponse> call : calls) {
            try {
                totals.addResponse(Uninterruptibles.getUninterruptibly(call));
            } catch (ExecutionException _) {
                totals.missingNodeCount++;
            }
        }
        return totals;
    }
}
