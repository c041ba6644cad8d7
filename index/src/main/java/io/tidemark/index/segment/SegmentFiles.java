package io.tidemark.index.segment;

import io.tidemark.api.cluster.SegmentObject;
import io.tidemark.api.proto.SegmentFile;
import io.tidemark.api.proto.SegmentInfo;
import io.tidemark.index.io.Columns;
import io.tidemark.index.io.MemoryReader;
import io.tidemark.index.spi.IndexComponent;
import io.tidemark.platform.HugePageOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.channels.ReadableByteChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.zip.CRC32;
import org.apache.lucene.codecs.CodecUtil;
import org.apache.lucene.store.ByteArrayDataOutput;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.store.OutputStreamIndexOutput;

/** Names, writes, maps and verifies segment files: a 64-byte header, a body and a CRC-32 footer. */
public final class SegmentFiles {
    static final String ROWS_EXTENSION = SegmentObject.ROWS_EXTENSION;

    private static final int HEADER_BYTES = 64;
    private static final int CRC32_ALGORITHM_ID = 0;
    private static final int BUFFER_BYTES = 1 << 15;
    private static final long CHECKSUM_CHUNK_BYTES = 1 << 17;

    /** A scrub sleeps after each report, and a wake-up costs more than verifying one chunk. */
    private static final int PROGRESS_REPORT_BYTES = 2 << 20;

    private static final String MISSING_FILE_REASON = "the file does not exist";

    private SegmentFiles() {}

    /** Returns the file's object key, which is also its name in a local directory. */
    public static String getFileName(SegmentInfo segment, SegmentFile file) {
        return getFileName(segment.getName(), file.getExtension());
    }

    /** Returns the files that must be present to open {@code segment} with {@code components}. */
    public static List<SegmentFile> listRequiredFiles(SegmentInfo segment, List<IndexComponent<?>> components) {
        return segment.getFilesList().stream()
                .filter(file -> file.getExtension().equals(ROWS_EXTENSION)
                        || components.stream()
                                .anyMatch(component ->
                                        component.getFileExtension().equals(file.getExtension())))
                .toList();
    }

    /** Deletes the segment's files that exist. Open mappings stay valid. */
    public static void deleteFiles(Path directory, SegmentInfo segment) throws IOException {
        for (SegmentFile file : segment.getFilesList()) {
            Files.deleteIfExists(directory.resolve(getFileName(segment, file)));
        }
    }

    /** Checks the size and checksum of each required file; throws {@link CorruptSegmentException} on a mismatch. */
    public static void verifyFiles(Path directory, SegmentInfo segment, List<IndexComponent<?>> components)
            throws IOException {
        for (SegmentFile file : listRequiredFiles(segment, components)) {
            verifyRequiredFile(directory.resolve(getFileName(segment, file)), file, _ -> {});
        }
    }

    /** @param contentConsumer gets all of the file's bytes in order, and must not change a chunk's position */
    static void verifyRequiredFile(Path path, SegmentFile file, Consumer<ByteBuffer> contentConsumer)
            throws IOException {
        try {
            verifyFile(path, file, _ -> {}, contentConsumer);
        } catch (NoSuchFileException _) {
            throw new CorruptSegmentException(path, MISSING_FILE_REASON);
        }
    }

    /**
     * Checks one file's size and checksum. It reads instead of mapping, so a disk error or a truncation is an exception.
     *
     * @param chunkListener gets the number of bytes read since its last call, and may block
     */
    public static void verifyFile(Path path, SegmentFile file, IntConsumer chunkListener) throws IOException {
        verifyFile(path, file, chunkListener, _ -> {});
    }

    private static void verifyFile(
            Path path, SegmentFile file, IntConsumer chunkListener, Consumer<ByteBuffer> contentConsumer)
            throws IOException {
        try (FileChannel channel = FileChannel.open(path);
                Arena arena = Arena.ofConfined()) {
            checkSize(path, channel, file);
            verifyChunks(
                    path,
                    arena.allocate(getChunkBytes(file)).asByteBuffer(),
                    chunk -> readLocalFile(path, channel, chunk),
                    file,
                    chunkListener,
                    contentConsumer);
        }
    }

    private static int readLocalFile(Path path, FileChannel channel, ByteBuffer chunk) throws IOException {
        try {
            return channel.read(chunk);
        } catch (ClosedChannelException interruption) {
            throw interruption;
        } catch (IOException e) {
            throw new UnreadableFileException(path, e);
        }
    }

    /** As {@link #verifyFile}, for {@code content}; {@code path} only names it in an exception. */
    public static void verifyContent(Path path, InputStream content, SegmentFile file, IntConsumer chunkListener)
            throws IOException {
        // Channels.newChannel would read 8 KiB at a time.
        verifyChunks(
                path,
                ByteBuffer.allocate(getChunkBytes(file)),
                chunk -> {
                    int count = content.read(chunk.array(), chunk.arrayOffset() + chunk.position(), chunk.remaining());
                    chunk.position(chunk.position() + Math.max(0, count));
                    return count;
                },
                file,
                chunkListener,
                _ -> {});
    }

    private static int getChunkBytes(SegmentFile file) {
        return (int) Math.min(CHECKSUM_CHUNK_BYTES, file.getSizeBytes());
    }

    /** As {@link ReadableByteChannel#read}. */
    private interface ChunkReader {
        int read(ByteBuffer chunk) throws IOException;
    }

    private static void verifyChunks(
            Path path,
            ByteBuffer chunk,
            ChunkReader channel,
            SegmentFile file,
            IntConsumer chunkListener,
            Consumer<ByteBuffer> contentConsumer)
            throws IOException {
        long length = file.getSizeBytes() - Long.BYTES;
        int unreportedBytes = 0;
        CRC32 crc = new CRC32();
        for (long offset = 0; offset < length; offset += chunk.limit()) {
            contentConsumer.accept(readChunk(path, channel, chunk, (int) Math.min(chunk.capacity(), length - offset)));
            crc.update(chunk);
            unreportedBytes += chunk.limit();
            if (unreportedBytes >= PROGRESS_REPORT_BYTES || offset + chunk.limit() == length) {
                chunkListener.accept(unreportedBytes);
                unreportedBytes = 0;
            }
        }
        contentConsumer.accept(readChunk(path, channel, chunk, Long.BYTES));
        long stored = chunk.getLong();
        if (crc.getValue() != file.getChecksum() || stored != file.getChecksum()) {
            throw new CorruptSegmentException(
                    path,
                    "computed checksum " + crc.getValue() + ", footer " + stored + ", expected " + file.getChecksum());
        }
        if (channel.read(chunk.clear()) >= 0) {
            throw new CorruptSegmentException(path, "it is longer than " + file.getSizeBytes() + " bytes");
        }
    }

    private static ByteBuffer readChunk(Path path, ChunkReader channel, ByteBuffer chunk, int sizeBytes)
            throws IOException {
        chunk.clear().limit(sizeBytes);
        while (chunk.hasRemaining()) {
            if (channel.read(chunk) < 0) {
                throw new CorruptSegmentException(path, "it is truncated");
            }
        }
        return chunk.flip();
    }

    static String getFileName(String segmentName, String extension) {
        return SegmentObject.formatKey(segmentName, extension);
    }

    /** Opens a new file at the start of its body. Nothing is fsynced: a local file is only a cache. */
    static IndexOutput createFile(Path directory, String segmentName, String extension, int formatVersion)
            throws IOException {
        Path path = directory.resolve(getFileName(segmentName, extension));
        IndexOutput output = new OutputStreamIndexOutput(
                path.toString(), getFileName(segmentName, extension), new HugePageOutputStream(path), BUFFER_BYTES);
        CodecUtil.writeHeader(output, getCodecName(extension), formatVersion);
        output.alignFilePointer(HEADER_BYTES);
        return output;
    }

    /** Writes the footer that Lucene's {@code CodecUtil} defines. */
    static SegmentFile finishFile(IndexOutput output, String extension, int formatVersion) throws IOException {
        CodecUtil.writeBEInt(output, CodecUtil.FOOTER_MAGIC);
        CodecUtil.writeBEInt(output, CRC32_ALGORITHM_ID);
        long checksum = output.getChecksum();
        CodecUtil.writeBELong(output, checksum);
        return SegmentFile.newBuilder()
                .setExtension(extension)
                .setSizeBytes(output.getFilePointer())
                .setChecksum(checksum)
                .setFormatVersion(formatVersion)
                .build();
    }

    /** Maps the body of a file that {@link #verifyFiles} has accepted, and refuses another format version. */
    public static MemorySegment mapBody(
            Path directory, SegmentInfo segment, String extension, int expectedVersion, Arena arena)
            throws IOException {
        return openBody(
                directory,
                segment,
                extension,
                expectedVersion,
                (path, file) -> Columns.viewAsNative(mapFile(path, file, arena)));
    }

    /** Returns the whole content of a file, for a {@link MemoryReader}. */
    interface ContentOpener {
        MemorySegment openContent(Path path, SegmentFile file) throws IOException;
    }

    static MemorySegment openBody(
            Path directory, SegmentInfo segment, String extension, int expectedVersion, ContentOpener opener)
            throws IOException {
        SegmentFile file = segment.getFilesList().stream()
                .filter(candidate -> candidate.getExtension().equals(extension))
                .findFirst()
                .orElseThrow(() ->
                        new IOException("Segment " + segment.getName() + " has no file with extension " + extension));
        Path path = directory.resolve(getFileName(segment, file));
        MemorySegment content;
        try {
            content = opener.openContent(path, file);
        } catch (NoSuchFileException _) {
            throw new CorruptSegmentException(path, MISSING_FILE_REASON);
        }
        byte[] header = MemoryReader.forMemory(content).copyRange(content, 0, HEADER_BYTES);
        byte[] prefix = encodeHeaderPrefix(extension);
        if (!Arrays.equals(header, 0, prefix.length, prefix, 0, prefix.length)) {
            throw new CorruptSegmentException(path, "it does not start with the header of " + getCodecName(extension));
        }
        int formatVersion = ByteBuffer.wrap(header).getInt(prefix.length);
        if (formatVersion != expectedVersion) {
            throw new IOException(path + " has format version " + formatVersion + ", but this release reads version "
                    + expectedVersion);
        }
        return content.asSlice(HEADER_BYTES, content.byteSize() - HEADER_BYTES - CodecUtil.footerLength());
    }

    /** Returns the header without the format version. Parsing a damaged one could allocate a name of any length. */
    private static byte[] encodeHeaderPrefix(String extension) throws IOException {
        byte[] header = new byte[CodecUtil.headerLength(getCodecName(extension))];
        CodecUtil.writeHeader(new ByteArrayDataOutput(header), getCodecName(extension), 0);
        return Arrays.copyOf(header, header.length - Integer.BYTES);
    }

    static MemorySegment mapRowsBody(Path directory, SegmentInfo segment, Arena arena) throws IOException {
        return mapBody(directory, segment, ROWS_EXTENSION, RowsSection.FORMAT_VERSION, arena);
    }

    private static String getCodecName(String extension) {
        return "tidemark." + extension;
    }

    private static MemorySegment mapFile(Path path, SegmentFile file, Arena arena) throws IOException {
        try (FileChannel channel = FileChannel.open(path)) {
            checkSize(path, channel, file);
            return channel.map(FileChannel.MapMode.READ_ONLY, 0, file.getSizeBytes(), arena);
        }
    }

    private static void checkSize(Path path, FileChannel channel, SegmentFile file) throws IOException {
        if (channel.size() != file.getSizeBytes() || channel.size() < HEADER_BYTES + CodecUtil.footerLength()) {
            throw new CorruptSegmentException(
                    path,
                    "size is " + channel.size() + " bytes, expected " + file.getSizeBytes()
                            + " with a header and a footer");
        }
    }
}
