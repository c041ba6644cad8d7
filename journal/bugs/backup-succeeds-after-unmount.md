# A backup was confirmed on a bare mount point

**Found by** the independent tester of the leads, with `backup_succeeds_after_unmount`. The volume of `--to` was unmounted during a run, which exited with 0.

**Cause.** The marker and the objects were listed only at the start.

**Fix.** Before and after it writes the checkpoint, a run checks the marker and the directory's device and inode. The inode covers a mount point that has
a marker from an earlier run without the volume. It also lists the objects before the commit, which covers a volume that was absent for a while.

**Cost.** One more listing of `--to`. A volume that is absent for a whole run still looks like a new, empty location.

**Test.** `BackupCopierTest.failsIfTheVolumeIsUnmounted`.
