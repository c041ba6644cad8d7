# A broker that returned after a long absence acknowledged writes to a dropped collection

**Found by** the independent tester of the catalog, from the code, for a suspended broker. The independent tester of the log then showed it with a network
partition (`reconnected_broker_loses_writes`): writes that waited in the broker when the partition ended got 200, and no read returned them.

**Cause.** A record is void if its collection was dropped or renamed before its `commit_ts`. A view keeps such a timestamp until the log is truncated five minutes above it,
which assumes that no record is much older than its commit. But a broker binds a write to a collection with whatever view it has, and the record takes its deadline only when it
is sent. After an absence of `log_retention` and five minutes, the view that let the broker send again had already forgotten the drop.

**Fix.** The writer compares each record with the catalog when it assigns the deadline, and refuses one whose collection has lost the name; the broker then binds the write again.
The catalog never forgets that. A change that can still void a sent record therefore lies within its commit window of at most 30 s. If the writer itself decides so late that the
record's cut is truncated, and the name is lost by then, the outcome is `commit_unknown`.

**Rejected.** Taking a drop without a timestamp for an earlier one. The record may have preceded it, and the broker would apply that write a second time, to the successor.

**Cost.** One map lookup for each record.

**Tests.** `LogWriterTest.sendsNoQueuedRecordAfterAnExpiredDropOrPublication` and `acknowledgesNoRecordThatAnExpiredDropOrPublicationMayPrecede`.
