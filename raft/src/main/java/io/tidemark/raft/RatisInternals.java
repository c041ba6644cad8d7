package io.tidemark.raft;

import java.io.IOException;
import java.lang.reflect.Field;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftGroupMemberId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.RaftLogIndex;

/** Corrections that the public interface of Ratis does not allow. Each has a test that fails if Ratis changes. */
final class RatisInternals {
    private RatisInternals() {}

    /**
     * Closes {@code server} if it fails to start. Ratis does not close a log that it failed to open, whose cache
     * eviction thread would keep its direct write buffer reachable.
     */
    static void startServer(RaftServer server, RaftGroupId groupId) throws IOException {
        String namePrefix = RaftGroupMemberId.valueOf(server.getId(), groupId) + "-cacheEviction";
        Set<Thread> earlierThreads = listThreads(namePrefix);
        try {
            server.start();
        } catch (IOException | RuntimeException failure) {
            server.close();
            listThreads(namePrefix).stream()
                    .filter(thread -> !earlierThreads.contains(thread))
                    .forEach(Thread::interrupt);
            throw failure;
        }
    }

    private static Set<Thread> listThreads(String namePrefix) {
        return Thread.getAllStackTraces().keySet().stream()
                .filter(thread -> thread.getName().startsWith(namePrefix))
                .collect(Collectors.toSet());
    }

    /**
     * After a start, Ratis evicts no segment above the snapshot from its cache until the next segment is closed, so a
     * replay would hold the whole log on the heap.
     */
    static void allowCacheEviction(RaftLog log, List<StoredSegment> segments) {
        long throughIndex = segments.stream()
                .filter(segment -> !segment.isOpen())
                .mapToLong(StoredSegment::endIndex)
                .max()
                .orElse(-1);
        ((RaftLogIndex) readField(readField(log, "fileLogWorker"), "safeCacheEvictIndex"))
                .updateToMax(throughIndex, _ -> {});
    }

    /** Ratis ends an election whose term it cannot store, reports nothing, and leaves the member a candidate. */
    static boolean hasFailedElection(RaftServer.Division division) {
        if (!division.getInfo().isCandidate()) {
            return false;
        }
        // Ratis changes the role and starts the thread under this monitor.
        synchronized (division) {
            ThreadGroup group = division.getThreadGroup();
            Thread[] threads = new Thread[2 * group.activeCount() + 1];
            return division.getInfo().isCandidate()
                    && Arrays.stream(threads, 0, group.enumerate(threads))
                            .noneMatch(thread -> thread.getName().contains("LeaderElection"));
        }
    }

    private static Object readField(Object target, String name) {
        try {
            Field field = target.getClass().getDeclaredField(name);
            field.setAccessible(true);
            return field.get(target);
        } catch (ReflectiveOperationException failure) {
            throw new LinkageError(target.getClass().getName() + " has no field " + name, failure);
        }
    }
}
