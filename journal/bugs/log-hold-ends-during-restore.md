# The hold for a lost segment ended during its restore

**Found by** the independent tester of the operator's tools, who also read in the code that skipped downtime ended the hold.

**Symptom.** The indexer was stopped 15 minutes after the damage was found, and copying the backup took 50 minutes. 2,000 rows were
lost.

**Cause.** The log and the merge lineage were held until the timestamps had advanced by an hour, whatever the segment still needed.

**Fix.** A lost segment keeps its records and its lineage until it is repaired or its loss is accepted, and for `log_retention` after
that; see [the main entry](recent-backup-after-backlog.md). A history segment also keeps the records before its range. The hour
remains only for records that no lost segment needs. It passes only through inventories, and skipped downtime does not count. Holding
the whole log for good was rejected: one old lost segment would stop all writes and all erasure, although the log has nothing for it.

**Test.** The four cases of `LogRetentionTest` whose names begin with `aLost`.

**Cost.** A lost segment that still has records in the log makes the log grow, and delays erasure, until an operator acts. A low disk
then refuses writes.
