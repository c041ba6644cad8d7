# A merger held the large results of any number of roots (N31)

**Found by** the developers, in a simulation (`permits_bypass_merger_quota`). With a quota of 15,000 bytes, a merger held 32 MiB for 32 roots.

**Cause.** A query with a permit could exceed the [result quota](received-results-exhaust-broker.md) wherever it ran. The permit belongs to the root and bounds only
that broker's memory, but a merger serves all roots.

**Fix.** A merger has its own permits, one for each 512 MiB of heap, and a query needs one from its first result beyond the quota. It keeps it until the merged result
has left the stream's queue and the transport accepts more, the stream closes, or the deadline passes. A query that gets none fails with `unavailable`. Its root
then repeats only that merger's partitions, on another merger or after a backoff, and keeps its other results.

I rejected two designs by reasoning. With `overloaded`, a root repeats the whole query, so two roots that each win one merger can both fail again and again.
If queries with permits bypass the mergers, the root holds every reader's unmerged result.

**Cost.** Readers compute a refused query again. A root that is paused during such a query holds its mergers' permits until that query's deadline.

**Tests.** `MergerBacklogTest.mergerBoundsTheResultsOfManyRootsWithPermits`, which was an expected failure, `mergePermitIsHeldUntilItsResultHasLeft`
and `concurrentWideQueriesWithPermitsAllSucceed`. I did not run it on separate processes.
