# A backup to a full location ignored a corrupt copy that it had found

**Found by** the independent tester of the second fixes of repair (`full_location_trusts_known_corrupt_copy`), in the unreleased fix for [a full location](full-backup-location-stays-full.md).
With `--verify new --keep`, the run spared the intact backup while it freed space, and deleted it after its own commit, which shared the corrupt object.

**Cause.** The defects that freeing space had found were known only to that step.

**Fix.** After any such defect, the run trusts no size, and examines those objects again.

**Cost.** That run reads the earlier backups a second time.

**Test.** `BackupCopierTest.aFullLocationCopiesAnObjectAgainThatItHasFoundCorrupt`.
