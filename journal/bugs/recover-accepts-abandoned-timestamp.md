# `recover --snapshot-ts` accepted a timestamp of an abandoned history

**Found by** the independent tester of the operator's tools, with `recover_accepts_abandoned_timestamp`. After a restore of all disks, `recover` printed
`every write through` the `commit_ts` of an undone write, which the result lacked.

**Cause.** Checkpoints did not record the timestamps that the cluster had skipped.

**Fix.** They have the epochs, and `recover` refuses a skipped timestamp as a broker does. The error names both ends of the skip.

**Cost.** A timestamp within an ordinary outage is refused too; the one before the outage has the same state. Checkpoints of earlier releases cannot be checked.

**Test.** `RecoverySourceTest.refusesATimestampThatTheHistorySkips`.
