# A reader's heap grew during a bulk load (R4)

**Found by** the independent review of 0.4.0. In one run of `delta-backlog`, a reader's live heap rose steadily from 83 to 1,078 MiB, and fell to 40 MiB once idle.

**Cause.** It was not the backlog. Every replaced `SourceList` queued a task for the one low-priority thread that unmaps files. The task's lambda captured
the list, and with it the heads that had just been sealed. The queue had no bound, so the heap grew for as long as that thread was behind.

On 4 cores, 0.4.0 stayed between 36 and 45 MiB up to 7.2 million delta rows. I then gave only the unmap thread the idle scheduling class. Within 30 s,
class histograms showed 238 queued tasks and 57 heads, and the live heap had reached 96 MiB. The review's run has no histogram, so that it had this cause is an inference.

**Fix.** A list releases its segments at once. Only the last reference to a segment queues a task, which holds just its arena. The queue takes 1,024 tasks, after which the caller unmaps.

**Test.** `PartitionIndexTest.stalledUnmapExecutorRetainsNoSealedHead`. **Cost.** With a full queue, a query or the log's thread waits for an unmap.

## A second cause

**Symptom.** `delta-backlog` still failed `fixed_heap`, which allows 64 MiB of growth. The largest live heap went from 58 to 144 MiB over 10 million rows.

**Cause.** The heads were suspected, wrongly. In three heap dumps, the threads' caches of [verified blocks](k13-open-file-damage.md) took 44, 48 and 64 MiB, in up to 167
threads. The pool that applies large writes starts a thread for each collection and partition with a backlog, and kept it for 60 s after its last task, with up to 1 MiB of blocks.

**Fix.** Such a thread ends after 100 ms without a task. These are the scenario's samples in MiB, from one fill of 4 million rows each on 6 cores. The full size was not run again.

| Before | 50 | 71 | 88 | 94 | 82 | 112 | 105 | 107 | 111 | 133 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| After | 42 | 49 | 73 | 64 | 69 | 59 | 54 | 62 | 59 | 53 |

**Test.** `LargeWriteThreadTest`. **Cost.** More threads are started; the fill took 89 s in place of 87.
