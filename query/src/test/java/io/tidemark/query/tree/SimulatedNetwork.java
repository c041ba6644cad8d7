package io.tidemark.query.tree;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.proto.ExchangeRequest;
import io.tidemark.api.proto.ExchangeResponse;
import io.tidemark.query.stream.InboundStream;
import io.tidemark.query.stream.Link;
import io.tidemark.query.stream.Peer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** Ordered streams with random delays. As with TCP, a cut holds the messages of one direction until it ends. */
final class SimulatedNetwork {
    private final SimulatedClock clock;
    private final Map<String, SimulatedProcess> processesByName = new LinkedHashMap<>();
    private final List<Connection> connections = new ArrayList<>();
    private final List<BiPredicate<SimulatedProcess, SimulatedProcess>> cuts = new ArrayList<>();

    /** Added to each round trip between a broker and a reader. */
    long readerRoundTripNanos;

    /** Added to each round trip between two brokers. */
    long brokerRoundTripNanos;

    SimulatedNetwork(SimulatedClock clock) {
        this.clock = clock;
    }

    /** Kills an earlier process of the same name. */
    void addProcess(SimulatedProcess process) {
        SimulatedProcess previous = processesByName.put(process.name, process);
        if (previous != null) {
            killProcess(previous);
        }
    }

    <P extends SimulatedProcess> List<P> listProcesses(Class<P> type) {
        return processesByName.values().stream()
                .filter(type::isInstance)
                .map(type::cast)
                .toList();
    }

    void killProcess(SimulatedProcess process) {
        process.markKilled();
        connections.stream()
                .filter(connection ->
                        connection.requests.sender.equals(process) || connection.requests.receiver.equals(process))
                .forEach(Connection::close);
    }

    /** Returns the action that ends the cut. {@code isCut} receives the sender and the receiver. */
    Runnable cutMessages(BiPredicate<SimulatedProcess, SimulatedProcess> isCut) {
        cuts.add(isCut);
        return () -> {
            cuts.remove(isCut);
            for (Connection connection : List.copyOf(connections)) {
                connection.requests.deliverMessages();
                connection.responses.deliverMessages();
            }
        };
    }

    void checkNoBatchIsPending() {
        for (Connection connection : connections) {
            String description = connection.requests.sender.name + " to " + connection.requests.receiver.name;
            if (!connection.requests.sender.isKilled()) {
                assertThat(connection.peer.getPendingQueryCount())
                        .as(description)
                        .isZero();
            }
            if (!connection.requests.receiver.isKilled()) {
                assertThat(connection.getServerStream().hasPendingBatches())
                        .as(description)
                        .isFalse();
            }
        }
    }

    Link.Factory createLinkFactory(SimulatedProcess caller) {
        return (_, address, peer) -> new Link() {
            private @Nullable Connection connection;

            @Override
            public void openStream() {
                if (connection == null || connection.isClosed) {
                    connection = new Connection(caller, Objects.requireNonNull(processesByName.get(address)), peer);
                    connections.add(connection);
                    peer.markOpen();
                    requestSend();
                }
            }

            @Override
            public void requestSend() {
                if (connection != null) {
                    caller.runTaskLater(connection::sendRequests, 0);
                }
            }

            @Override
            public void close() {
                if (connection != null) {
                    caller.runTaskLater(connection::closeClient, 0);
                    connection.close();
                }
            }
        };
    }

    private final class Connection implements InboundStream.Output {
        final Direction requests;
        final Direction responses;
        final Peer peer;
        boolean isClosed;
        private @Nullable InboundStream serverStream;

        Connection(SimulatedProcess client, SimulatedProcess server, Peer peer) {
            this.peer = peer;
            requests = new Direction(client, server);
            responses = new Direction(server, client);
            requests.sendMessage(() -> serverStream = server.acceptStream(client.name, this));
            if (server.isKilled()) {
                close();
            }
        }

        InboundStream getServerStream() {
            return Objects.requireNonNull(serverStream);
        }

        void sendRequests() {
            ExchangeRequest message = isClosed ? null : peer.takeMessage();
            if (message != null) {
                requests.sendMessage(() -> getServerStream().receiveMessage(message, clock.readNanos()));
                sendRequests();
            }
        }

        void closeClient() {
            if (!isClosed) {
                isClosed = true;
                peer.markClosed();
            }
        }

        @Override
        public boolean isReady() {
            return true;
        }

        @Override
        public void sendMessage(ExchangeResponse message) {
            responses.sendMessage(() -> {
                if (!isClosed) {
                    peer.receiveMessage(message);
                }
            });
        }

        @Override
        public void close() {
            requests.sendMessage(() -> getServerStream().close());
            responses.sendMessage(this::closeClient);
        }
    }

    private final class Direction {
        final SimulatedProcess sender;
        final SimulatedProcess receiver;
        private final Queue<Runnable> dueMessages = new ArrayDeque<>();
        private long lastArrivalNanos;

        Direction(SimulatedProcess sender, SimulatedProcess receiver) {
            this.sender = sender;
            this.receiver = receiver;
        }

        /** A message takes 0.1 to 0.5 ms, and one in 1,000 up to 20 ms. */
        void sendMessage(Runnable delivery) {
            long delayNanos = clock.random.nextLong(100_000, clock.random.nextInt(1_000) == 0 ? 20_000_000 : 500_000);
            if (sender instanceof SimulatedReader || receiver instanceof SimulatedReader) {
                delayNanos += readerRoundTripNanos / 2;
            } else {
                delayNanos += brokerRoundTripNanos / 2;
            }
            lastArrivalNanos = Math.max(lastArrivalNanos, clock.readNanos() + delayNanos);
            clock.scheduleEvent(
                    () -> {
                        dueMessages.add(delivery);
                        deliverMessages();
                    },
                    lastArrivalNanos - clock.readNanos());
        }

        void deliverMessages() {
            while (!dueMessages.isEmpty() && cuts.stream().noneMatch(cut -> cut.test(sender, receiver))) {
                receiver.runTask(dueMessages.remove());
            }
        }
    }
}
