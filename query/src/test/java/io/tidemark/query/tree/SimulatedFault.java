package io.tidemark.query.tree;

import static io.tidemark.query.tree.SimulatedClock.toNanos;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.proto.Assignment;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The faults of one process. */
enum SimulatedFault {
    KILL,
    PAUSE,
    /** The machine loses power, so its connections close only when it restarts. */
    POWER_LOSS,
    CUT_TO_BROKERS,
    CUT_FROM_BROKERS,
    CUT_TO_ONE_BROKER,
    CUT_FROM_ONE_BROKER,
    /** A reader is replaced by a new one, and a broker leaves the placement and returns. */
    PLACEMENT_CHANGE,
    CUT_TO_READERS,
    CUT_FROM_READERS,
    DELAY,
    REFUSE_AS_OVERLOADED,
    REFUSE_AS_UNAVAILABLE,
    FAIL_INTERNALLY;

    static Set<SimulatedFault> listBrokerFaults() {
        return EnumSet.range(KILL, CUT_FROM_READERS);
    }

    static Set<SimulatedFault> listReaderFaults() {
        return EnumSet.complementOf(EnumSet.of(CUT_TO_READERS, CUT_FROM_READERS));
    }

    /** Returns the action that ends the fault. */
    Runnable injectFault(SimulatedCluster cluster, SimulatedProcess target) {
        SimulatedNetwork network = cluster.network;
        SimulatedBroker otherBroker = cluster.chooseElement(cluster.listBrokers().stream()
                .filter(broker -> !broker.equals(target))
                .toList());
        return switch (this) {
            case KILL -> {
                network.killProcess(target);
                yield () -> cluster.restartProcess(target);
            }
            case PAUSE -> {
                target.setPaused(true);
                yield () -> {
                    if (target instanceof SimulatedBroker broker) {
                        broker.lastResumeNanos = broker.readNanos();
                    }
                    target.setPaused(false);
                };
            }
            case POWER_LOSS -> {
                target.setPaused(true);
                yield () -> cluster.restartProcess(target);
            }
            case CUT_TO_BROKERS ->
                network.cutMessages((from, to) -> from.equals(target) && to instanceof SimulatedBroker);
            case CUT_FROM_BROKERS ->
                network.cutMessages((from, to) -> from instanceof SimulatedBroker && to.equals(target));
            case CUT_TO_ONE_BROKER -> network.cutMessages((from, to) -> from.equals(target) && to.equals(otherBroker));
            case CUT_FROM_ONE_BROKER ->
                network.cutMessages((from, to) -> from.equals(otherBroker) && to.equals(target));
            case CUT_TO_READERS ->
                network.cutMessages((from, to) -> from.equals(target) && to instanceof SimulatedReader);
            case CUT_FROM_READERS ->
                network.cutMessages((from, to) -> from instanceof SimulatedReader && to.equals(target));
            case PLACEMENT_CHANGE -> changePlacement(cluster, target);
            case DELAY -> degradeReader(target, toNanos(cluster.clock.random.nextInt(30, 1_500)), null);
            case REFUSE_AS_OVERLOADED -> degradeReader(target, 0, ErrorCode.OVERLOADED);
            case REFUSE_AS_UNAVAILABLE -> degradeReader(target, 0, ErrorCode.UNAVAILABLE);
            case FAIL_INTERNALLY -> degradeReader(target, 0, ErrorCode.INTERNAL);
        };
    }

    private static Runnable changePlacement(SimulatedCluster cluster, SimulatedProcess target) {
        List<Assignment> removed = cluster.assignments.stream()
                .filter(assignment -> assignment.getNode().getName().equals(target.name))
                .toList();
        cluster.assignments.removeAll(removed);
        if (target instanceof SimulatedReader reader) {
            cluster.addNode(
                    "reader-at-" + cluster.clock.getEventCount(),
                    reader.assignment.getRole(),
                    reader.assignment.getPartitionsList());
            return () -> cluster.network.killProcess(target);
        }
        return () -> cluster.assignments.addAll(removed);
    }

    private static Runnable degradeReader(
            SimulatedProcess target, long extraDelayNanos, @Nullable ErrorCode refusalCode) {
        SimulatedReader reader = (SimulatedReader) target;
        reader.extraDelayNanos = extraDelayNanos;
        reader.refusalCode = refusalCode;
        reader.refusalPercent = reader.clock.random.nextBoolean() ? 100 : 50;
        return () -> {
            reader.extraDelayNanos = 0;
            reader.refusalCode = null;
        };
    }
}
