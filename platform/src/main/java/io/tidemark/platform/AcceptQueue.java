package io.tidemark.platform;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Prepares a listening socket for its close, which resets every connection that the kernel has begun and the process has not
 * accepted. See {@code journal/bugs/k58-write-as-port-closes.md}.
 */
public final class AcceptQueue {
    private static final int TIMEOUT_MS = 2_000;
    private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    // The format of /proc/net/tcp.
    private static final List<Path> SOCKET_TABLES = List.of(Path.of("/proc/net/tcp"), Path.of("/proc/net/tcp6"));
    private static final int LOCAL_ADDRESS_COLUMN = 1;
    private static final int STATE_COLUMN = 3;
    private static final int INODE_COLUMN = 9;
    private static final String SYN_RECEIVED_STATE = "03";
    private static final String LISTEN_STATE = "0A";

    private static final int SOL_SOCKET = 1;
    private static final int SO_ATTACH_FILTER = 26;

    // Classic BPF. The offsets are those of the TCP header.
    private static final int INSTRUCTION_BYTES = 8;
    private static final int LOAD_BYTE = 0x30;
    private static final int LOAD_SHORT = 0x28;
    private static final int JUMP_IF_SET = 0x45;
    private static final int JUMP_IF_EQUAL = 0x15;
    private static final int RETURN_LENGTH = 0x06;
    private static final int SOURCE_PORT_OFFSET = 0;
    private static final int FLAGS_OFFSET = 13;
    private static final int SYN_FLAG = 0x02;

    private record Instruction(int opcode, int trueSkipCount, int falseSkipCount, int operand) {}

    private AcceptQueue() {}

    /**
     * Makes this process's listener at {@code address} ignore new handshakes, and waits until it has accepted the earlier ones.
     * The listener must close a connection whose input is empty. Does nothing except on Linux.
     */
    public static void drainListener(InetSocketAddress address) throws IOException {
        if (!System.getProperty("os.name").equals("Linux")) {
            return;
        }
        int port = address.getPort();
        InetAddress host =
                address.getAddress().isAnyLocalAddress() ? InetAddress.getLoopbackAddress() : address.getAddress();
        try (Socket sentinel = new Socket()) {
            sentinel.bind(new InetSocketAddress(host, 0));
            attachSynFilter(findListenerDescriptor(port), sentinel.getLocalPort());
            long deadlineNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(TIMEOUT_MS);
            while (!listSockets(port, SYN_RECEIVED_STATE).isEmpty() && System.nanoTime() - deadlineNanos < 0) {
                LockSupport.parkNanos(POLL_INTERVAL_NANOS);
            }
            // The queue is FIFO, so the listener closes this connection only after it has taken all others.
            sentinel.connect(new InetSocketAddress(host, port), TIMEOUT_MS);
            sentinel.setSoTimeout(TIMEOUT_MS);
            sentinel.shutdownOutput();
            sentinel.getInputStream().readAllBytes();
        }
    }

    /** Returns each socket as the target of a link in {@code /proc/self/fd}. */
    private static List<String> listSockets(int localPort, String state) throws IOException {
        String portSuffix = ":%04X".formatted(localPort);
        List<String> sockets = new ArrayList<>();
        for (Path table : SOCKET_TABLES.stream().filter(Files::exists).toList()) {
            Files.readAllLines(table).stream()
                    .filter(line -> line.contains(portSuffix))
                    .map(line -> line.strip().split(" +", -1))
                    .filter(columns ->
                            columns[LOCAL_ADDRESS_COLUMN].endsWith(portSuffix) && columns[STATE_COLUMN].equals(state))
                    .forEach(columns -> sockets.add("socket:[" + columns[INODE_COLUMN] + "]"));
        }
        return sockets;
    }

    private static int findListenerDescriptor(int port) throws IOException {
        List<String> listeners = listSockets(port, LISTEN_STATE);
        try (DirectoryStream<Path> links = Files.newDirectoryStream(Path.of("/proc/self/fd"))) {
            for (Path link : links) {
                try {
                    if (listeners.contains(Files.readSymbolicLink(link).toString())) {
                        return Integer.parseInt(link.getFileName().toString());
                    }
                } catch (NoSuchFileException _) {
                    // Another thread has closed the descriptor.
                }
            }
        }
        throw new IOException("This process does not listen on port " + port);
    }

    @SuppressWarnings("restricted") // The launcher enables native access.
    private static void attachSynFilter(int descriptor, int allowedSourcePort) throws IOException {
        List<Instruction> instructions = List.of(
                new Instruction(LOAD_BYTE, 0, 0, FLAGS_OFFSET),
                new Instruction(JUMP_IF_SET, 0, 2, SYN_FLAG),
                new Instruction(LOAD_SHORT, 0, 0, SOURCE_PORT_OFFSET),
                new Instruction(JUMP_IF_EQUAL, 0, 1, allowedSourcePort),
                new Instruction(RETURN_LENGTH, 0, 0, Integer.MAX_VALUE),
                new Instruction(RETURN_LENGTH, 0, 0, 0));
        Linker linker = Linker.nativeLinker();
        MethodHandle setsockopt = linker.downcallHandle(
                linker.defaultLookup().findOrThrow("setsockopt"),
                FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT, ADDRESS, JAVA_INT));
        int status;
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment code = arena.allocate((long) INSTRUCTION_BYTES * instructions.size(), INSTRUCTION_BYTES);
            ByteBuffer buffer = code.asByteBuffer().order(ByteOrder.nativeOrder());
            for (Instruction instruction : instructions) {
                buffer.putShort((short) instruction.opcode())
                        .put((byte) instruction.trueSkipCount())
                        .put((byte) instruction.falseSkipCount())
                        .putInt(instruction.operand());
            }
            // A struct sock_fprog.
            MemorySegment program = arena.allocate(ADDRESS, 2);
            program.set(JAVA_SHORT, 0, (short) instructions.size());
            program.setAtIndex(ADDRESS, 1, code);
            status = (int)
                    setsockopt.invokeExact(descriptor, SOL_SOCKET, SO_ATTACH_FILTER, program, (int) program.byteSize());
        } catch (Throwable failure) {
            throw new IOException("Cannot call setsockopt for descriptor " + descriptor, failure);
        }
        if (status != 0) {
            throw new IOException("The kernel refused SO_ATTACH_FILTER for descriptor " + descriptor);
        }
    }
}
