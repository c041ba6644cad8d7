# A resumed `dev` overwrote the logs of a new cluster in its former directory

**Found by** the independent tester of the log as a lead, and reproduced by that of the core (`resumed_dev_corrupts_new_cluster`). `dev` was suspended, and its
directory was deleted and created again by a new one. On resuming, it renamed the new cluster's open segments and replaced its term files.

**Cause.** The lock belongs to a file, but all writes go to paths, and nothing checked that the two still matched.

**Fix.** `LockedDirectories` compares the lock file's key with the one at its path before every claim of disk space, atomic replacement, election and purge.
A Raft member that finds another one, or none, stops the process. I rejected comparing the cluster id, which a restored copy at that path would share.
A process that is suspended between a check and its write can still make that one write; Ratis cannot write relative to an open directory.

**Cost.** One `stat` for each append. A node whose lock file is deleted now exits.

**Test.** `ReplacedDirectoryTest`.
