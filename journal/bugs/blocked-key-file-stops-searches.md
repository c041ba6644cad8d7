# A blocked read of the key file made every search `too_stale`

**Found by** the review of error paths, with a FIFO in place of the file. The error blamed the controllers.

**Cause.** One task read the keys and then renewed the proof of freshness.

**Fix.** They are two tasks, with a thread each.

**Cost.** One thread. While the read blocks, the broker keeps the keys that it had, as it did before for writes.

**Test.** `SecureClusterTest.aBlockedReadOfTheKeyFileRefusesNoSearch`.
