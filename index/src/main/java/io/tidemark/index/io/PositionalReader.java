package io.tidemark.index.io;

import com.google.common.util.concurrent.MoreExecutors;
import com.google.common.util.concurrent.Uninterruptibles;
import com.sun.management.UnixOperatingSystemMXBean;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.channels.AsynchronousFileChannel;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;

/** Copies unverified bytes from a file, also after its deletion and on an interrupted thread. Thread-safe. */
interface PositionalReader extends Closeable {
    /** Fills {@code destination[0, length)}. */
    void readBytes(long position, byte[] destination, int length) throws IOException;

    /** Readers hold at most half of the descriptors that the process may open. Further ones hold none. */
    static PositionalReader openFile(Path path) throws IOException {
        if (!ChannelReader.DESCRIPTORS.tryAcquire()) {
            return new MappingReader(path);
        }
        try {
            return new ChannelReader(path);
        } catch (IOException failure) {
            ChannelReader.DESCRIPTORS.release();
            throw failure;
        }
    }

    /** An interrupt would close a {@link FileChannel} for all threads. This channel ignores it, and reads on the calling thread. */
    final class ChannelReader implements PositionalReader {
        private static final Semaphore DESCRIPTORS = new Semaphore(Math.clamp(
                ((UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean()).getMaxFileDescriptorCount()
                        / 2,
                0,
                Integer.MAX_VALUE));

        private final AsynchronousFileChannel channel;

        private ChannelReader(Path path) throws IOException {
            channel = AsynchronousFileChannel.open(
                    path, Set.of(StandardOpenOption.READ), MoreExecutors.newDirectExecutorService());
        }

        @Override
        public void readBytes(long position, byte[] destination, int length) throws IOException {
            ByteBuffer buffer = ByteBuffer.wrap(destination, 0, length);
            try {
                while (buffer.hasRemaining()) {
                    if (Uninterruptibles.getUninterruptibly(channel.read(buffer, position + buffer.position())) < 0) {
                        throw new EOFException("The file ends before offset " + (position + length));
                    }
                }
            } catch (ExecutionException failure) {
                throw new IOException("Cannot read at offset " + position, failure);
            }
        }

        @Override
        public void close() throws IOException {
            DESCRIPTORS.release();
            channel.close();
        }
    }

    /** Needs no descriptor, but a slow disk delays the JVM's safepoints. */
    final class MappingReader implements PositionalReader {
        @SuppressWarnings("MustBeClosedChecker") // Closed with this object.
        private final Arena arena = Arena.ofShared();

        private final MemorySegment mapping;

        MappingReader(Path path) throws IOException {
            try (FileChannel channel = FileChannel.open(path)) {
                mapping = channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena);
            }
        }

        @Override
        @SuppressWarnings("ThreadPriorityCheck")
        public void readBytes(long position, byte[] destination, int length) throws IOException {
            try {
                MemorySegment.copy(mapping, ValueLayout.JAVA_BYTE, position, destination, 0, length);
                // The JVM throws the error of a failed page fault asynchronously, at the latest after a native call.
                Thread.yield();
            } catch (InternalError | IndexOutOfBoundsException failure) {
                throw new IOException("Cannot read at offset " + position, failure);
            }
        }

        @Override
        public void close() {
            arena.close();
        }
    }
}
