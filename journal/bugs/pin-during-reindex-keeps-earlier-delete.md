# The status confirmed a delete that a pin kept in a reindex's copy

**Found by** the independent tester of the fixes of erasure (`pin_during_reindex_keeps_earlier_delete`). A document was deleted during a reindex, and a pin was created
before the copy had received that delete. `erased_through_ts` rose to the pin's snapshot while the text was still stored.

**Cause.** An erasure that is split at a pin inherited [the bound for running copies](n28-reindex-restarts-erasure-delay.md) from the later erasure, at whose timestamp the reindex had ended.

**Fix.** One rule gives every scheduled erasure its bound: the creation of the oldest collection that was a copy at the erasure's own timestamp, whether it is still hidden, published or dropped.

**What remains.** The text stays as long as that pin, which is the exception of P9. The status now says so, and the script, which also expects the text to be gone, still fails. The row is live in the copy at the pinned snapshot,
and merges know no difference between that snapshot and a readable one.

Two ways to erase it were examined and not built. Raising the horizon past such a pin for this collection needs a horizon for each collection in every merge, delta and repair, where a mistake loses pinned
versions. Backdating the copy's delete to the original's timestamp puts a record below timestamps that readers have applied and indexers have flushed.

**Cost.** A collection that was reindexed and later renamed counts as a copy until the rename, which can only hold the status back.

**Tests.** `ErasuresTest.aPinFromDuringAReindexConfirmsNoDeleteSinceItsStart` and `aPinFromAfterAReindexConfirmsTheDeletesThroughItsSnapshot`.
