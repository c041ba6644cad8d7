# A reader on a full disk reloaded a partition to free its substitutes

**Found by** reading the code, and listed among the open leads (`full_disk_reloads_substitutes`). The reload freed nothing, so the reader stopped serving the partition until there was space.

**Cause.** `FullDiskReloader` compared the installed files with the manifest's own segments, so the substitutes of a partial repair counted as obsolete.

**Fix.** It uses the segments that the replica installs.

**Cost.** None.

**Test.** `LostSegmentTest.aFullDiskCausesNoReloadThatWouldFreeOnlySubstitutes`.
