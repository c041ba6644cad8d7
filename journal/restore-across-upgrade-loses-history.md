# A copy from before an upgrade lost history segments

**Found** by an independent tester of the operator's tools, who copied the store of 0.4.0, upgraded, and restored the copy. The history segments
that 0.4.0 had written after the copy were lost, and with them the pinned snapshots.

**Cause.** Release 0.4.0 recorded the inputs of a merge only for its ordinary output.

**Fix.** The first entry after an upgrade gives each history segment the record of the ordinary output of its merge. The segments that preceded
that merge, against which patches are replayed, come from a walk from the manifest through the records.

**What remains.** Nothing is known about a merge of 0.4.0 that had no ordinary output, such as one of history segments. A partition that has ever had damage
gets no records either, because a repair's record looks like a merge's but omits inputs. Those segments are still listed as lost.

**Test.** `HistoryRepairTest.completesACopyFromBeforeAnUpgrade`.
