package io.tidemark.platform;

import java.time.Duration;
import java.util.List;

/** Ends child processes. The pid of a child that has exited may by now belong to an unrelated process. */
public final class ChildProcesses {
    private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(30);

    private ChildProcesses() {}

    /** Sends SIGKILL to those of {@code processes} that still run and to their descendants, and waits for the former. */
    public static void killProcesses(List<Process> processes) {
        // Both descendants() and onExit() look a process up by its pid.
        List<Process> running = processes.stream().filter(Process::isAlive).toList();
        for (Process process : running) {
            process.descendants().forEach(ProcessHandle::destroyForcibly);
            process.destroyForcibly();
        }
        try {
            for (Process process : running) {
                if (!process.waitFor(EXIT_TIMEOUT)) {
                    System.err.println("warning: process " + process.pid() + " has not exited after SIGKILL");
                }
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }
}
