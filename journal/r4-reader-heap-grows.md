# A reader's heap grew during a bulk load (R4)

**Found by** the independent review of 0.4.0. In one run of `delta-backlog`, a reader's live heap rose steadily from 83 to 1,078 MiB, and fell to 40 MiB once idle.

**Cause.** It was not the backlog. Every replaced `SourceList` queued a task for the one low-priority thread that unmaps files. The task's lambda captured
the list, and with it the heads that had just been sealed. The queue had no bound, so the heap grew for as long as that thread was behind.

On 4 cores, 0.4.0 stayed between 36 and 45 MiB up to 7.2 million delta rows. I then gave only the unmap thread the idle scheduling class. Within 30 s,
class histograms showed 238 queued tasks and 57 heads, and the live heap had reached 96 MiB. The review's run has no histogram, so that it had this cause is an inference.

**Fix.** A list releases its segments at once. Only the last reference to a segment queues a task, which holds just its arena. The queue takes 1,024 tasks, after which the caller unmaps.

**Test.** `PartitionIndexTest.stalledUnmapExecutorRetainsNoSealedHead`. **Cost.** With a full queue, a query or the log's thread waits for an unmap.

**Open.** `delta-backlog` still fails `fixed_heap`, which allows 64 MiB of growth. The largest live heap went from 58 to at most 144 MiB, and from 54 to 127 MiB, over 10 million
rows; and from 44 to 137 MiB over 5 million. Two thirds of it were byte arrays. The peak did not follow the row count, and the heads of 8 partitions may take 192 MiB,
so they are the suspect. That is not confirmed, and no test in the build shows it.
