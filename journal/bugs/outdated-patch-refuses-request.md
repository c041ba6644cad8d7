# A patch that could not apply got its whole request refused

**Found by** the developers, from a lead. A patch with an outdated `if_commit_ts` changes nothing. If it would have exceeded the limits of its document, the request
got 400 all the same, and its other operations were not committed.

**Cause.** `PatchGuard` measured every patch.

**Fix.** It skips a patch whose `if_commit_ts` is below its document's `commit_ts`, which only rises. A higher value may name a write that the check has not seen, so that patch is still measured.

**Cost.** None.

**Test.** `PatchGuardTest.oversizedPatchWithAnOutdatedConditionDoesNotRefuseItsRequest`.
