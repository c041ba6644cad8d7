# An indexer or reader whose lock file was deleted wrote nothing, and kept running

**Found by** the independent tester of Raft (`deleted_lock_file_stops_flushes`). Every flush failed and was retried, while `wait-healthy` reported a healthy cluster.

**Cause.** The fix of `resumed_dev_corrupts_new_cluster` refuses writes without the lock, but only a Raft member turned that refusal into an exit.

**Fix.** `node` checks its lock once a second from the moment it has it, whatever its roles, and exits with the cause. `dev` always has Raft members.
A failure to read the lock file may be transient, so it stops no reader. I rejected `DiskMonitor` for this check: it does not run on
a broker, and starts only after the controllers have answered.

**Cost.** One thread, and one `stat` a second. Emptying the directory of a running node now stops it, also a broker.

**Test.** `ProcessExitTest.nodeWithoutARaftMemberExitsWhenItsLockFileIsDeleted`.
