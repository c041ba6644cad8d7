package io.tidemark.broker.json;

import java.util.ArrayList;
import java.util.List;

/** Finds the lines of a batch while its bytes arrive, and skips the empty ones. Not thread-safe. */
public final class BatchLines {
    public record Line(int offset, int length) {}

    private final List<Line> lines = new ArrayList<>();
    private int lineOffset;
    private int sizeBytes;
    private byte lastByte;

    public void addBytes(byte[] bytes, int length) {
        for (int index = 0; index < length; index++) {
            if (bytes[index] == '\n') {
                finishLine(sizeBytes + index, index == 0 ? lastByte : bytes[index - 1]);
            }
        }
        sizeBytes += length;
        lastByte = length == 0 ? lastByte : bytes[length - 1];
    }

    public int getSizeBytes() {
        return sizeBytes;
    }

    public List<Line> finishLines() {
        finishLine(sizeBytes, lastByte);
        return lines;
    }

    private void finishLine(int endOffset, byte endByte) {
        int length = endOffset - lineOffset;
        if (length > 1 || (length == 1 && endByte != '\r')) {
            if (lines.size() == 2 * BatchParser.MAX_REQUEST_COUNT) {
                throw JsonInput.createFailure(
                        "A batch has at most " + BatchParser.MAX_REQUEST_COUNT + " requests; split it");
            }
            lines.add(new Line(lineOffset, length));
        }
        lineOffset = endOffset + 1;
    }
}
