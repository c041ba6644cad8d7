# A purge skipped log files on a node without the log role

Found by the independent tester of the operator's tools. A broker on a log node's disk kept deleted text after `purge` had succeeded.

**Cause.** Only the members of a shard erase its files.

**Fix.** Such a node refuses the directory. Deleting the files could destroy the last copy of acknowledged writes after a mistyped
`--roles`. Cost: the operator must return the disk or delete the files.

**Test.** `OperatorCommandsTest`.
