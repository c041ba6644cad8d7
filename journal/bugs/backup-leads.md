# Suspected losses around backups

**Found by** the independent testers of backups and of the runbooks, from reading the code. The first four were reproduced in `BackupCopierTest`, and are fixed.

| Suspicion | Result | Test |
|---|---|---|
| A slow run deletes the checkpoint that an overlapping run has reported | It withdrew its checkpoint whenever it found a newer one. It now does so only if objects are missing. A newer run that is paused before its deletions can therefore leave an incomplete checkpoint that nobody reported, which the next run names. | `aSlowRunKeepsTheCheckpointThatAnotherHasReported` |
| After a restore of all disks, backups continue in the same location | `--keep` then deleted the only copy of the abandoned writes, and `--snapshot-ts` could mix both histories. A checkpoint now has the epochs, and a run refuses a location whose last write the cluster lacks. | `refusesAClusterThatLacksAWriteOfTheLastBackup` |
| Two clusters race for an empty `--to`, and both are refused from then on | The run that finds another marker beside the one that it wrote deletes its own. | `theLoserOfARaceForAnEmptyLocationLeavesNoMarker` |
| One unreadable object or checkpoint in `--to` fails every run | The object is copied again. The checkpoint is reported, and no object is deleted while it remains. | `continuesPastUnreadableFilesOfEarlierBackups` |
| A full location stays full, because `--keep` follows a successful copy | True by the code, and unchanged: the run fails and loses nothing, whereas a failing run that deletes backups could. | |
