# A restore of the disks and the clock repeated timestamps

**Found by** the independent tester of the answers (`n17_restore_repeats_timestamps`). After the data directory and the wall clock had gone back by 25 s, a feed position, a
`snapshot_ts` and a cursor of the abandoned history all got answers from the new one.

**Cause.** Only the wall clock separated the two histories.

**Fix.** A cursor has the epoch id of its snapshot, which is random, so it expires in any other history. A restarted leader also skips at least as far as
[the machine's uptime](n21-cursor-outlives-restart.md) has advanced since the copy, so the abandoned timestamps lie in the skip whatever the wall clock says.

**What remains.** If the machine has also rebooted, or was reverted whole, and its wall clock is behind, nothing on it knows of the abandoned history. A bare number is then valid in both:
`snapshot_ts`, `min_ts`, and `after_ts` without `epoch_id`. Putting an epoch into the number fails, because timestamps are dense and must stay close to Unix time below 2^53.
A node with a newer disk still [reports the range](restore-with-slow-clock.md).

**Cost.** Eight bytes in each cursor. Cursors of release 0.6.0 stay valid, without the check.

**Tests.** `RestoredHistoryTest.expiresACursorWhoseTimestampAnotherHistoryHasRepeated`, `ClockFailoverTest.theUptimeCoversARestoreWithASlowWallClock`.
