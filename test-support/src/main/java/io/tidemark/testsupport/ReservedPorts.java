package io.tidemark.testsupport;

import java.io.IOException;
import java.net.BindException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;

/** Loopback TCP ports for a server whose address must be known before it starts, or that restarts. */
public final class ReservedPorts {
    // Below the ephemeral range, so that no outgoing connection takes one, and below the ports of `cluster up`.
    private static final int FIRST_PORT = 3_400;
    private static final int END_PORT = 6_600;

    /** The UDP port of the same number reserves a TCP port against other tests until this process exits. */
    private static final List<DatagramSocket> RESERVATIONS = new ArrayList<>();

    private ReservedPorts() {}

    public static synchronized int reservePort() throws IOException {
        InetAddress loopback = InetAddress.getLoopbackAddress();
        for (int port = FIRST_PORT; port < END_PORT; port++) {
            try {
                // In this order, because the probe would make the bind of the port's owner fail.
                RESERVATIONS.add(new DatagramSocket(port, loopback));
                new ServerSocket(port, 1, loopback).close();
                return RESERVATIONS.getLast().getLocalPort();
            } catch (BindException _) {
                // The port is reserved or in use.
            }
        }
        throw new BindException("No loopback port from " + FIRST_PORT + " to " + END_PORT + " is free");
    }
}
