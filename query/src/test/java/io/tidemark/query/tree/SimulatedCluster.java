package io.tidemark.query.tree;

import static io.tidemark.query.tree.SimulatedClock.toNanos;

import io.tidemark.api.cluster.Assignments;
import io.tidemark.api.cluster.Role;
import io.tidemark.api.proto.Assignment;
import io.tidemark.api.proto.NodeInfo;
import io.tidemark.query.route.ReaderPool;
import java.util.ArrayList;
import java.util.List;

/** 10 brokers and 400 readers on one thread. In each lane, reader i holds the partitions i and i + 1. */
final class SimulatedCluster {
    static final int PARTITION_COUNT = 200;
    static final int BROKER_COUNT = 10;

    final SimulatedClock clock;
    final SimulatedNetwork network;
    /** Each broker sees a change at its own next refresh. */
    final List<Assignment> assignments = new ArrayList<>();

    /** Returns once the brokers are connected and relay progress. */
    SimulatedCluster(long seed) {
        clock = new SimulatedClock(seed);
        network = new SimulatedNetwork(clock);
        for (Role role : List.of(Role.KEYWORD_READER, Role.VECTOR_READER)) {
            for (int index = 0; index < PARTITION_COUNT; index++) {
                addNode(
                        role.getWireName() + "-" + index,
                        role.getWireName(),
                        List.of(index, (index + 1) % PARTITION_COUNT));
            }
        }
        for (int index = 0; index < BROKER_COUNT; index++) {
            addNode("broker-" + index, Role.BROKER.getWireName(), List.of());
        }
        clock.advanceTime(800);
    }

    void addNode(String name, String role, List<Integer> partitions) {
        Assignment assignment = Assignment.newBuilder()
                .setNode(NodeInfo.newBuilder().setName(name).setAddress(name))
                .setRole(role)
                .addAllPartitions(partitions)
                .build();
        assignments.add(assignment);
        network.addProcess(
                Assignments.isBroker(assignment)
                        ? new SimulatedBroker(name, this)
                        : new SimulatedReader(assignment, clock));
    }

    void restartProcess(SimulatedProcess process) {
        network.addProcess(
                process instanceof SimulatedReader reader
                        ? new SimulatedReader(reader.assignment, clock)
                        : new SimulatedBroker(process.name, this));
    }

    List<SimulatedBroker> listBrokers() {
        return network.listProcesses(SimulatedBroker.class);
    }

    /** The keyword readers come first. */
    List<SimulatedReader> listReaders() {
        return network.listProcesses(SimulatedReader.class);
    }

    <T> T chooseElement(List<T> elements) {
        return elements.get(clock.random.nextInt(elements.size()));
    }

    /** Advances the time while reads arrive at random brokers. It does not wait for the last ones. */
    void runLoad(int readsPerSecond, int durationMs) {
        List<SimulatedBroker> brokers = listBrokers();
        for (int i = 0; i < readsPerSecond * durationMs / 1_000; i++) {
            SimulatedBroker root = chooseElement(brokers);
            root.runTaskLater(
                    () -> root.startRead(chooseElement(ReaderPool.LANES)), clock.random.nextLong(toNanos(durationMs)));
        }
        clock.advanceTime(durationMs);
    }

    /** Lets every deadline pass, and checks that no read, batch or timer is left. */
    void drainAndCheckIdle() {
        clock.advanceTime(1_100);
        listBrokers().forEach(SimulatedBroker::checkIdle);
        network.checkNoBatchIsPending();
    }
}
