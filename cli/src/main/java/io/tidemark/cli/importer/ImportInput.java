package io.tidemark.cli.importer;

import com.google.common.io.Closer;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.SequenceInputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.apache.commons.io.input.CloseShieldInputStream;
import org.apache.commons.io.input.TeeInputStream;
import org.jspecify.annotations.Nullable;

/** A file or a pipe whose start can be read before the import reads all of it. */
public final class ImportInput implements Closeable {
    private static final String STANDARD_INPUT = "-";

    private final String argument;
    private final InputStream standardInput;
    private final Closer closer = Closer.create();
    private @Nullable Preview preview;

    /** A pipe, and a temporary file with the bytes that were read from it. */
    private record Preview(InputStream pipe, FileChannel copy) {}

    /** @param argument a path, or {@code -} for {@code standardInput} */
    public ImportInput(String argument, InputStream standardInput) {
        this.argument = argument;
        this.standardInput = standardInput;
        if (!isStandardInput() && (!Files.isReadable(Path.of(argument)) || Files.isDirectory(Path.of(argument)))) {
            throw new ImportException(argument, "there is no readable file at this path");
        }
    }

    public String getName() {
        return isStandardInput() ? "<stdin>" : argument;
    }

    /** Returns the whole content, also after {@link #openPreview}. */
    public InputStream openStream() throws IOException {
        if (preview != null) {
            return new SequenceInputStream(
                    Channels.newInputStream(preview.copy().position(0)), preview.pipe());
        }
        return isStandardInput() ? standardInput : Files.newInputStream(Path.of(argument));
    }

    /** Returns whether each {@link #openStream} returns an independent stream. */
    public boolean isRegularFile() {
        return !isStandardInput() && Files.isRegularFile(Path.of(argument));
    }

    /** Returns the content from its start, without consuming it for {@link #openStream}. */
    public InputStream openPreview() throws IOException {
        if (isRegularFile()) {
            return openStream();
        }
        preview = new Preview(
                closer.register(openStream()),
                closer.register(FileChannel.open(
                        Files.createTempFile("tidemark-import", null),
                        StandardOpenOption.READ,
                        StandardOpenOption.WRITE,
                        StandardOpenOption.DELETE_ON_CLOSE)));
        return new TeeInputStream(
                CloseShieldInputStream.wrap(preview.pipe()), Channels.newOutputStream(preview.copy()));
    }

    /** Decompresses {@code content}, which is from {@link #openStream}, and returns only members whose checksum matches. */
    InputStream openVerifiedGzip(BufferedInputStream content) throws IOException {
        if (isRegularFile()) {
            return new StrictGzipInputStream(content, closer.register(openStream()));
        }
        Path copy = Files.createTempFile("tidemark-import", null);
        OutputStream copyOutput = closer.register(Files.newOutputStream(copy));
        return new StrictGzipInputStream(
                new BufferedInputStream(new TeeInputStream(content, copyOutput)),
                closer.register(Files.newInputStream(copy, StandardOpenOption.DELETE_ON_CLOSE)));
    }

    @Override
    public void close() throws IOException {
        closer.close();
    }

    private boolean isStandardInput() {
        return argument.equals(STANDARD_INPUT);
    }
}
