# A committed patch got `commit_unknown` after a new creation

**Found by** the independent tester of faults. It took only a drop and a creation right after the commit.

**Cause.** The read that confirmed the patch found the new collection by name, and got `snapshot_expired`.

**Fix.** That read is gone, because [a committed patch always applies](k2-request-commits-without-patch.md).

**Test.** `PatchGuardTest.patchSucceedsIfItsCollectionIsRecreatedAfterTheCommit`.
