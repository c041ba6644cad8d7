# A broker whose clocks had stopped answered stale

**Status: partly fixed.** `n16_stopped_clocks_answer_stale`, **found by** the authors of the manual. A hypervisor can stop a machine so that neither of its clocks shows it. The broker then took its last proof for fresh,
and answered at a snapshot from before the stop.

**Cause.** A proof aged only by the broker's own clocks.

**Fix.** Timestamps are microseconds, and a reader's progress precedes its results on their stream. With a read's first result, the broker takes the later of its view's cut and the progress of the first queried partition,
and subtracts the time since the read arrived. If that is over 2 s above the snapshot, it revokes its proofs, requests a new one, and repeats the read. The repetition has a proof from after its arrival, so it is not checked again.

**Why lag refuses nothing more.** A valid proof is less than 1.95 s old at the arrival, and the snapshot is at or above its cut. The check thus fails only if the timestamps have run faster than the broker's clock.

**A first version** took the lowest timestamp of the partition's collections, so another collection's large write hid the stop (`large_write_hides_stopped_clocks`, found by the independent tester of this fix).
`StoppedClocksTest.readIsRefusedIfOnlyTheReadersAreFarAhead` has that case.

**Cost.** A jump of the timestamps, as at a skip or after a restore, repeats the reads in flight. Each then waits for a new cut, and for its readers to apply it. No protocol changes. It was not timed.

**What remains.** The check sees nothing if that partition's readers were stopped too, or lag as far, and no cut has arrived yet. [Only a round trip to the controllers](limits-of-clocks-and-copies.md) would show that.
The independent tester of this fix stopped a process with its clocks and its network for 4 s (`stopped_machine_answers_stale`). With a reader in that process, 5 of 6 rounds were stale: the reader answers at once, and the cuts are still in TCP's
retransmission backoff. With the reader on another node, none of 5 was. Requiring a new cut whenever only local readers answer would put the controllers on the path of every such read, as in all of `dev`.

**Tests.** `StoppedClocksTest` fails without the fix.
`FreshnessProofTest.laggingSnapshotIsConfirmedWhileTheClocksRun` has the lag, and `brokerThatIsStoppedWithItsReadersRefusesItsOldSnapshot` is expected to fail.
