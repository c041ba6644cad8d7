# A reader's merge hid damage under a new checksum

**Found by** the independent tester of the readers. A bit flipped in a run, the run was merged, and the wrong text outlived all scrub passes and a restart.

**Cause.** Each caller of `SegmentWriter` had to verify the inputs afterwards. The indexer did; a reader's seals, merges and backlog spills did not.

**Fix.** `SegmentWriter` itself verifies [every block](k13-open-file-damage.md) of its mapped inputs before it keeps an output. On a mismatch it deletes the
output, and the reader reloads the partition. Index bytes that change and change back between that check and an earlier read are not detected;
stored fields and keys are.

**Test.** `OpenFileDamageTest.runMergeRefusesADamagedInput`. **Cost.** One more pass over the inputs, included in the main entry's write costs.
