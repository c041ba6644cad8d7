package io.tidemark.testsupport;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Path;

/** An ext4 file system on a sparse image, whose host can run out of space, so that an fsync of new blocks fails. */
public final class ThinFileSystem implements AutoCloseable {
    private final Path root;

    public ThinFileSystem(Path root) throws IOException {
        this.root = root;
        // The metadata and the journal keep their blocks on the host.
        String failure = runScript("""
                mkdir host mount
                mount -t tmpfs -o size=65m tmpfs host
                trap 'umount mount; umount host' EXIT
                truncate -s 64m host/image
                mkfs.ext4 -q -m 0 -b 4096 host/image
                fallocate -l 64m host/image
                mount -o loop host/image mount
                fstrim mount
                trap - EXIT""");
        assumeTrue(failure.isEmpty(), "A loop device needs root: " + failure);
    }

    public Path getMountPoint() {
        return root.resolve("mount");
    }

    public void fillHost() throws IOException {
        runCheckedScript("sync -f mount; mount -o remount,size=$(($(df -B1 --output=used host | tail -1))) host");
    }

    public void freeHost() throws IOException {
        runCheckedScript("mount -o remount,size=65m host");
    }

    /** Writes the dirty pages and drops the clean ones, as an orderly reboot does. */
    public void evictPageCache() throws IOException {
        runCheckedScript(
                "sync -f mount || true; find mount -type f -exec dd if={} iflag=nocache count=0 status=none ';'");
    }

    private void runCheckedScript(String script) throws IOException {
        String failure = runScript(script);
        if (!failure.isEmpty()) {
            throw new IOException("`" + script + "` ended with " + failure);
        }
    }

    /** Returns the output of a failed script, or an empty string. */
    private String runScript(String script) throws IOException {
        Process process = new ProcessBuilder("sh", "-ec", script)
                .directory(root.toFile())
                .redirectErrorStream(true)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        int status = process.onExit().join().exitValue();
        return status == 0 ? "" : "exit status " + status + ": " + output;
    }

    @Override
    public void close() throws IOException {
        runCheckedScript("umount -l mount; umount -l host");
    }
}
