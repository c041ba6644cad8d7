# A copy from before a second `accept-loss` was not completed

**Found** by the developer of [the fix for the first acceptance](restore-after-accepted-loss.md). After the restore, the rewritten segments
were listed as lost, although the log had their records.

**Cause.** An [acceptance that replays the log](repair-after-loss-deletes-documents.md) left no merge record.

**Fix.** Its `LossFilter` lists the segments and log ranges that it replayed. `LossRepeater` replays exactly those against the older segments
as they were, and derives from the result which client versions the older segments lose. Planning the replay again would be wrong: a copy
with the intact segment would revive the documents that the acceptance removed.

**Test.** `AcceptedLossTest.completesACopyFromBeforeAnAcceptanceThatReplayedTheLog`, with copies from before and after the damage.

**Cost.** The acceptance reads the log range twice.
