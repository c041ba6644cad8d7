# A delete missed a row whose id was damaged

**Found by** reading `EndTimestamps`. The independent tester of the core reproduced it once: an id was damaged during its delete and then restored,
and the deleted document stayed a hit.

**Cause.** A reader derives each row's end once, from unverified keys and timestamps. No scrub checks the result.

**Fix.** Keys, operation timestamps and stored ends are read from [verified copies](k13-open-file-damage.md). A mutation that meets a damaged block is not
applied, and the partition is reloaded.

**Test.** `OpenFileDamageTest.deleteDoesNotMissARowWithADamagedId`. **Cost.** Included in the main entry's write costs.
