package io.tidemark.controller.simulation;

import io.tidemark.api.cluster.Role;
import io.tidemark.controller.ControllerFixtures;
import io.tidemark.controller.leader.ControllerMember;
import io.tidemark.controller.leader.MemberEnvironment;
import io.tidemark.controller.proto.Entry;
import io.tidemark.controller.proto.StateSnapshot;
import io.tidemark.controller.sequencer.StoredFormat;
import io.tidemark.node.NodeConfig;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Three members on an abstract Raft: one committed log, members that apply it late, deposed leaders that still believe
 * that they lead, and proposals that fail yet commit.
 */
final class SimulatedGroup {
    static final long EPOCH_MICROS = 1_800_000_000_000_000L;
    private static final NodeConfig CONFIG = ControllerFixtures.createConfig(
            "controller",
            Set.of(Role.CONTROLLER),
            0,
            Path.of(""),
            List.of(),
            Map.of("snapshot_retention", "1s", "log_retention", "2s", "replica_timeout", "1s"));

    final List<Process> processes = new ArrayList<>();
    private final Scheduler scheduler;
    private final Invariants invariants;
    private final int snapshotIntervalEntryCount;
    private final List<Committed> log = new ArrayList<>();
    private StateSnapshot snapshot;
    private int snapshotIndex = -1;
    private long term;
    private Process leader;

    private record Committed(long term, Entry entry) {}

    SimulatedGroup(Scheduler scheduler, Invariants invariants, int snapshotIntervalEntryCount) {
        this.snapshotIntervalEntryCount = snapshotIntervalEntryCount;
        this.scheduler = scheduler;
        this.invariants = invariants;
        for (int i = 0; i < 3; i++) {
            processes.add(new Process(0));
        }
        electLeader();
    }

    void electLeader() {
        Process deposed = leader;
        Process elected = processes.get(scheduler.getRandom().nextInt(processes.size()));
        long electedTerm = ++term;
        leader = elected;
        if (deposed != null) {
            long deposedTerm = deposed.believedTerm;
            scheduler.scheduleWithin(900_000, () -> {
                if (deposed.believedTerm == deposedTerm) {
                    deposed.believedTerm = 0;
                }
            });
        }
        scheduler.scheduleWithin(300_000, () -> {
            if (term == electedTerm) {
                elected.applyLog();
                elected.believedTerm = electedTerm;
            }
        });
    }

    void restartProcess(int index) {
        Process stopped = processes.get(index);
        stopped.isRunning = false;
        Process started = new Process(stopped.wallClockOffsetMicros);
        processes.set(index, started);
        scheduler.scheduleWithin(50_000, started::applyLog);
        if (stopped.equals(leader)) {
            electLeader();
        }
    }

    final class Process implements MemberEnvironment {
        long wallClockOffsetMicros;
        boolean isRunning = true;
        /** While true, some proposals are reported as failed although they commit. */
        boolean hasAmbiguousProposals;
        /** The least time from a proposal to its commit. */
        long diskLatencyMicros;

        private final long monotonicOriginMicros = scheduler.getRandom().nextLong(-1L << 50, 1L << 50);
        private final ControllerMember member = new ControllerMember(CONFIG, this, snapshotIntervalEntryCount);
        private final Scheduler.Link appendLink = scheduler.new Link();
        private long believedTerm;
        private int appliedIndex = -1;
        private long timerMicros = Long.MAX_VALUE;

        Process(long wallClockOffsetMicros) {
            this.wallClockOffsetMicros = wallClockOffsetMicros;
            scheduler.scheduleWithin(1_000, () -> runAction(_ -> {}));
        }

        void runAction(Consumer<ControllerMember> action) {
            if (!isRunning) {
                return;
            }
            action.accept(member);
            long dueMicros = member.runTimers() - monotonicOriginMicros;
            if (dueMicros < timerMicros) {
                timerMicros = dueMicros;
                scheduler.scheduleAt(dueMicros, () -> {
                    if (timerMicros == dueMicros) {
                        timerMicros = Long.MAX_VALUE;
                        runAction(_ -> {});
                    }
                });
            }
        }

        private void applyLog() {
            // A leader has every entry in its own log, so it never installs a snapshot.
            if (appliedIndex < snapshotIndex && believedTerm != term) {
                appliedIndex = snapshotIndex;
                runAction(target -> target.restoreState(StoredFormat.parseSnapshot(snapshot.toByteString())));
            }
            while (appliedIndex < log.size() - 1) {
                Committed committed = log.get(++appliedIndex);
                runAction(target -> target.applyEntry(committed.term(), appliedIndex, committed.entry()));
            }
        }

        @Override
        public long readMonotonicMicros() {
            return monotonicOriginMicros + scheduler.getNowMicros();
        }

        @Override
        public long readWallClockMicros() {
            return EPOCH_MICROS + wallClockOffsetMicros + scheduler.getNowMicros();
        }

        @Override
        public RandomGenerator getRandom() {
            return scheduler.getRandom();
        }

        @Override
        public boolean isLeader() {
            return believedTerm != 0;
        }

        @Override
        public void proposeEntry(Entry entry) {
            long proposalTerm = believedTerm;
            Runnable failure = () -> runAction(target -> target.handleProposalFailure(entry.getProposalId()));
            if (hasAmbiguousProposals && getRandom().nextInt(4) == 0) {
                scheduler.scheduleWithin(2_000, failure);
            }
            appendLink.stallLink(diskLatencyMicros);
            appendLink.deliverInOrder(() -> {
                if (proposalTerm != term) {
                    scheduler.scheduleWithin(500_000, failure);
                    return;
                }
                log.add(new Committed(term, entry));
                invariants.observeEntry(term, entry);
                processes.forEach(
                        process -> scheduler.scheduleWithin(process.equals(this) ? 5_000 : 50_000, process::applyLog));
            });
        }

        @Override
        public void announceCommitIndex() {
            processes.forEach(process -> scheduler.scheduleWithin(5_000, process::applyLog));
        }

        @Override
        public void compactLog(long entryTerm, long index, StateSnapshot state) {
            invariants.checkReplicaState(state);
            if (index > snapshotIndex) {
                snapshot = state;
                snapshotIndex = (int) index;
            }
        }
    }
}
