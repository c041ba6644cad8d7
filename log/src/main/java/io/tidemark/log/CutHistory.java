package io.tidemark.log;

import io.tidemark.api.cluster.ControllerClient;
import io.tidemark.api.cluster.ControllerClient.CutPage;
import io.tidemark.api.proto.Cut;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * The gap-free sequence of cuts: recent ones from memory and older ones from the controller. It never runs ahead of the
 * local cluster view. Thread-safe.
 */
final class CutHistory {
    private static final int MAX_CUT_COUNT = 4096;

    private final ControllerClient controller;
    // Every cut with shard ranges in (oldestTs, latestTs], by timestamp.
    private final NavigableMap<Long, Cut> cuts = new TreeMap<>();
    private long oldestTs;
    private long latestTs;

    CutHistory(ControllerClient controller) {
        this.controller = controller;
        this.latestTs = controller.getView().getLatestCut().getTs();
        this.oldestTs = latestTs;
    }

    synchronized void addCut(Cut cut) {
        if (cut.getTs() <= latestTs) {
            return;
        }
        if (cut.getPreviousTs() > latestTs) {
            cuts.clear();
            oldestTs = cut.getPreviousTs();
        }
        if (cut.getRangesCount() > 0) {
            cuts.put(cut.getTs(), cut);
        }
        if (cuts.size() > MAX_CUT_COUNT) {
            oldestTs = cuts.firstKey();
            cuts.remove(oldestTs);
        }
        latestTs = cut.getTs();
        notifyAll();
    }

    synchronized long getLatestTs() {
        return latestTs;
    }

    /** Blocks until there is a cut above {@code afterTs}, or the thread is interrupted. */
    synchronized void awaitCut(long afterTs) throws InterruptedException {
        while (latestTs <= afterTs) {
            wait();
        }
    }

    /** Like {@link ControllerClient#readCuts}. The page's {@code throughTs} need not be above {@code afterTs}. */
    CompletableFuture<CutPage> readCuts(long afterTs) {
        synchronized (this) {
            if (afterTs >= oldestTs) {
                return CompletableFuture.completedFuture(
                        new CutPage(List.copyOf(cuts.tailMap(afterTs, false).values()), latestTs));
            }
        }
        return controller.readCuts(afterTs).thenApply(page -> {
            long throughTs = Math.min(page.throughTs(), getLatestTs());
            return new CutPage(
                    page.cuts().stream().filter(cut -> cut.getTs() <= throughTs).toList(), throughTs);
        });
    }
}
