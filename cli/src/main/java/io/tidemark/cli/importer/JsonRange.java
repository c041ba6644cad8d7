package io.tidemark.cli.importer;

import com.google.common.io.ByteStreams;
import java.io.BufferedInputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Whole rows of a file of JSON objects, which can be parsed without the rest. A range starts at a line that begins with an
 * opening brace, after a line that ends with a closing one. In valid JSON, that happens only between top-level objects.
 */
public record JsonRange(String fileName, long startOffset, long endOffset) {
    private static final int BUFFER_BYTES = 1 << 16;

    /** Returns consecutive ranges of at least {@code rangeBytes}, except for the last. */
    public static List<JsonRange> splitFile(String fileName, long rangeBytes) throws IOException {
        List<JsonRange> ranges = new ArrayList<>();
        try (FileChannel file = FileChannel.open(Path.of(fileName))) {
            for (long startOffset = 0;
                    startOffset < file.size();
                    startOffset = ranges.getLast().endOffset()) {
                ranges.add(new JsonRange(fileName, startOffset, findRowStart(file, startOffset + rangeBytes)));
            }
        }
        return ranges;
    }

    private static long findRowStart(FileChannel file, long minOffset) throws IOException {
        InputStream input = new BufferedInputStream(Channels.newInputStream(file.position(minOffset)));
        int previous = 0;
        int lastNonWhitespace = 0;
        long offset = minOffset;
        for (int next = input.read(); next >= 0; previous = next, next = input.read(), offset++) {
            if (next == '{' && previous == '\n' && lastNonWhitespace == '}') {
                return offset;
            }
            lastNonWhitespace = next > ' ' ? next : lastNonWhitespace;
        }
        return file.size();
    }

    InputStream openStream() throws IOException {
        InputStream file = Files.newInputStream(Path.of(fileName));
        file.skipNBytes(startOffset);
        return new BufferedInputStream(ByteStreams.limit(file, endOffset - startOffset), BUFFER_BYTES);
    }

    /** Returns the range after the line breaks of the bytes before it, with spaces between them. */
    InputStream openWithPrecedingLines() throws IOException {
        InputStream blankLines = new FilterInputStream(new JsonRange(fileName, 0, startOffset).openStream()) {
            @Override
            public int read(byte[] buffer, int offset, int length) throws IOException {
                int count = super.read(buffer, offset, length);
                for (int index = offset; index < offset + count; index++) {
                    if (buffer[index] != '\n' && buffer[index] != '\r') {
                        buffer[index] = ' ';
                    }
                }
                return count;
            }
        };
        return new SequenceInputStream(blankLines, openStream());
    }
}
