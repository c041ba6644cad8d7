# Readers served writes that followed a restored backup

**Found by** the independent tester of the operator's tools.

**Symptom.** After a whole cluster returned to a backup, readers that kept their disks counted 18,000 later documents at a snapshot, and 0 at the
same snapshot after the next flush.

**Cause.** `DeltaCheckpoint` took a timestamp at or below the view's as proof of the same history, but restored controllers skip to the wall clock.

**Fix.** The checksum of a checkpoint covers the [epoch](k14-controller-rollback.md) of its cut. Cached segments need no change: each is verified
against the manifest's checksum.

**Test.** `DeltaCheckpointTest`.

**Cost.** Checkpoints of 0.4.0 name no epoch, so each reader replays its deltas once after the upgrade.
