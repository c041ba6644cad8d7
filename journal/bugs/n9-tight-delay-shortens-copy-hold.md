# A tight `max_erasure_delay` shortens the copy hold

**Status: open** (`n9_tight_delay_shortens_copy_hold`). **Found by** a review, as N9.

With a `log_retention` of over 62 minutes and a `max_erasure_delay` close to it, a hand-made copy of the store that takes over an hour can lack segments. The cluster and `backup` lose nothing, and a restore lists those
segments as lost.

**Why no hold satisfies both.** A replaced object has deleted text. The copy needs it for `snapshot_retention` plus the copy's duration, and the erasure must delete it sooner. Only a setting can give way:

| Option | Result |
|---|---|
| Refuse such settings | Clusters of 0.6.0 that take no slow copy would not start after the upgrade. |
| Raise the default delay | With both retentions at 12 hours, deleted text would silently stay for over 24. |
| Keep the whole hold | The stated delay is missed. |

The erasure keeps its promise, and a starting indexer logs the hold that remains. Nothing can verify a copy that the cluster does not know of.

**Test.** `ErasureSettingsTest.aTightDelayLeavesTheWholeCopyHold` is expected to fail.
