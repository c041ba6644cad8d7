# A byte that changes in RAM changes answers until a scrub

**Found by** a review of 0.6.0, as N15 and N66. Its name in tests is `n15_resident_block_changes_in_ram`. **It is open.**

**Symptom.** After a block of an index file is resident, a changed byte in it is returned. The next scrub finds it, and the file then refuses all reads.

**Cause.** A block is [verified once](../verify-once.md), when it is loaded. Release 0.5.0 verified it before and after each use. The manual has stated this limit since 0.6.0, and requires ECC memory.

**Why it has no fix.** Release 0.5.0 was the attempt. It took 5.0 of 11.9 core-ms a query, and its own expected failure showed that a byte which changed back between the two checks was returned.
It also could not cover the heap, which has the deltas, all intermediate results and the response. A return to it would make the window smaller for one kind of memory; only
hardware closes it. Comparing two replicas' answers would cover the readers, at twice their cost, but not the broker. That was not tried.

**Tests.** `ResidentFileTest.readDetectsAByteThatChangedInMemory` is expected to fail. `scrubFindsDamageOfALoadedBlock` shows the detection by a scrub.
