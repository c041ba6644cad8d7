package io.tidemark.broker.http;

import io.tidemark.broker.admission.MemoryBudget.Reservation;
import io.tidemark.broker.http.Spool.SpoolFile;
import io.tidemark.broker.json.JsonBody;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.exc.JacksonIOException;

/** A response that is encoded into a file, so that its download does not keep the memory's overflow from other collections. */
record SpooledResponse(SpoolFile file) implements JsonBody {
    /**
     * Returns {@code body} unless {@code memory} has an overflow and {@code spool} has room. Otherwise it empties {@code memory},
     * which then owns the file, and the caller must drop {@code body}.
     */
    static JsonBody spoolIfOverflowing(JsonBody body, Reservation memory, Spool spool) {
        SpoolFile file = memory.hasOverflow() ? spool.tryCreateFile(memory.getShareName(), 0) : null;
        if (file == null) {
            return body;
        }
        memory.setCloseListener(file::close);
        try {
            OutputStream output = new BufferedOutputStream(file, 2 * Spool.BUFFER_BYTES);
            body.writeObject(output);
            output.flush();
        } catch (IOException | JacksonIOException _) {
            memory.setCloseListener(() -> {});
            file.close();
            return body;
        }
        memory.releaseBytes(memory.getTotalBytes());
        return new SpooledResponse(file);
    }

    @Override
    public void writeFields(JsonGenerator json) {
        throw new UnsupportedOperationException("A spooled response is a whole object");
    }

    @Override
    public void writeObject(OutputStream output) {
        try {
            for (long offset = 0; offset < file.getSizeBytes(); offset += Spool.BUFFER_BYTES) {
                output.write(file.readBytes(offset, (int) Math.min(Spool.BUFFER_BYTES, file.getSizeBytes() - offset)));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
