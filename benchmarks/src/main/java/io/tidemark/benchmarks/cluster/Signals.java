package io.tidemark.benchmarks.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;

/** Sends the signals for which the JDK has no method. */
public final class Signals {
    private Signals() {}

    /** @param signal a name without the prefix, such as {@code STOP} */
    public static void sendSignal(String signal, List<Long> pids) {
        List<String> command = new ArrayList<>(List.of("sh", "-c", "kill -" + signal + " \"$@\"", "sh"));
        pids.forEach(pid -> command.add(Long.toString(pid)));
        try {
            if (new ProcessBuilder(command).start().onExit().join().exitValue() != 0) {
                throw new IllegalStateException("cannot send SIG" + signal + " to the processes " + pids);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
