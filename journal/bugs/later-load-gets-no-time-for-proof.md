# After one load without a proof of the store, later loads failed at once

**Found by** reading the code, and listed among the open leads (`later_load_gets_no_time_for_proof`). One `recover` runs many loads. After one timeout, all later ones used the slower log, even if the indexers ran again.

**Cause.** `LiveStoreCheck` had one stopwatch for the process, and no checkpoint can have a collection at the moment of its creation.

**Fix.** Each load has its own stopwatch. After a timeout, and until the next proof, a load waits a tenth of the time.

**Cost.** With a store that never gives a proof, each later load waits 5 s.

**Test.** `LiveStoreCheckTest.eachLoadGetsTimeForItsCheckpoint`.
