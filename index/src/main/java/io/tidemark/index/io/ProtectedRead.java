package io.tidemark.index.io;

import static com.google.common.base.Preconditions.checkState;

import com.google.errorprone.annotations.MustBeClosed;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A period in which one thread may read in place what it has passed to {@link ResidentFile#loadRange}. Eviction releases no such
 * block before the thread's outermost read is closed. An address must not outlive that read, or be passed to another thread.
 * See journal/verify-once.md.
 *
 * <p>A read delays the eviction of all files, so one that can last long must be <i>renewable</i>. At each {@link #renewRead}, it
 * stops protecting all blocks but those that it has loaded itself. An address from a read nested in it ends with the nested one.
 */
public final class ProtectedRead implements AutoCloseable {
    private static final long IDLE = Long.MAX_VALUE;
    private static final AtomicLong EPOCH = new AtomicLong();
    private static final List<ProtectedRead> INSTANCES = new CopyOnWriteArrayList<>();
    private static final ThreadLocal<ProtectedRead> CURRENT = ThreadLocal.withInitial(ProtectedRead::registerThread);

    private final Thread owner = Thread.currentThread();
    private volatile long startEpoch = IDLE;
    private int depth;
    private boolean isRenewable;
    private final RetainedBlocks retainedBlocks = new RetainedBlocks();

    private ProtectedRead() {}

    private static ProtectedRead registerThread() {
        ProtectedRead read = new ProtectedRead();
        INSTANCES.removeIf(other -> !other.owner.isAlive());
        INSTANCES.add(read);
        return read;
    }

    /**
     * While the {@link ResidentMemory} is above its budget, an outermost read first waits for the running ones. So its caller must
     * hold no lock that is acquired within a read.
     */
    @MustBeClosed
    public static ProtectedRead beginRead() {
        ProtectedRead read = CURRENT.get();
        if (read.depth == 0) {
            ResidentMemory.enforceBudget();
        }
        return read.incrementDepth();
    }

    /** As {@link #beginRead}. The thread must be in no read, and must call {@link #renewRead} every few milliseconds. */
    @MustBeClosed
    public static ProtectedRead beginRenewableRead() {
        ProtectedRead read = CURRENT.get();
        checkState(read.depth == 0, "A renewable ProtectedRead cannot be nested");
        ResidentMemory.enforceBudget();
        read.isRenewable = true;
        return read.incrementDepth();
    }

    /** For a caller that may hold a lock. */
    @MustBeClosed
    public static ProtectedRead beginReadWithoutWaiting() {
        return CURRENT.get().incrementDepth();
    }

    private ProtectedRead incrementDepth() {
        if (depth++ == 0) {
            // This volatile write precedes the thread's volatile bit tests: eviction sees it, or they see the cleared
            // bit.
            startEpoch = EPOCH.get();
        }
        return this;
    }

    /** Lets eviction proceed if the thread's innermost read is renewable. It keeps every address valid. */
    public static void renewRead() {
        ProtectedRead read = CURRENT.get();
        long epoch = EPOCH.get();
        if (read.retainsBlocks() && epoch != read.startEpoch) {
            // The old epoch protects the blocks until they are active. Any later deactivation is above the new one.
            read.retainedBlocks.activateBlocks();
            read.startEpoch = epoch;
        }
    }

    static ProtectedRead getActiveRead() {
        ProtectedRead read = CURRENT.get();
        checkState(read.depth > 0, "A file can be read in place only within a ProtectedRead");
        return read;
    }

    /** Returns true if what the thread loads now must be passed to {@link #retainBlocks}. */
    boolean retainsBlocks() {
        return isRenewable && depth == 1;
    }

    void retainBlocks(Extent extent, long blocks) {
        retainedBlocks.addBlocks(extent, blocks);
    }

    /** Returns an epoch that is above the start of every running read. */
    static long advanceEpoch() {
        return EPOCH.incrementAndGet();
    }

    static boolean hasReadBefore(long epoch) {
        for (ProtectedRead read : INSTANCES) {
            if (read.startEpoch < epoch) {
                return true;
            }
        }
        return false;
    }

    @Override
    public void close() {
        if (--depth == 0) {
            startEpoch = IDLE;
            isRenewable = false;
            retainedBlocks.releaseBlocks();
        }
    }
}
