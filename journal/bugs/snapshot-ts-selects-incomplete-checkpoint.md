# `recover --snapshot-ts` chose a checkpoint without its objects

**Found by** the developers, as a lead (`snapshot_ts_selects_incomplete_checkpoint`). While damage is recorded, the store keeps earlier checkpoints without the replaced objects of intact partitions. `recover` took the
oldest with the snapshot, and failed or salvaged although a later one was whole.

**Fix.** It takes the oldest that has the snapshot, the same collections and their objects, and otherwise the oldest as before.

**Cost.** One listing of the source.

**Test.** `RecoverySourceTest.prefersACheckpointThatHasTheObjectsOfTheSnapshot`.
