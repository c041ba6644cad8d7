# Checking long and large runs

## A series of trials at a high rate

Reading the replayer for a series at 5,000 queries/s showed three problems.

| Problem | Change |
|---|---|
| The files last 100 s. A repeated upsert mostly carries the text that its document has, which flatters a server that reuses an unchanged text. | Each pass appends its number to the texts that differ from the loaded ones. Files for a whole series would take 4 to 8 GB. |
| The reference kept every version, at 1.2 GB a million. | It drops the versions that ended over 10 s before the end of a trial. |
| A failing trial ran to its end. | A search stops it when 3% of its planned queries are late, which can no longer pass. |

| The replayer at 8,000 queries/s and 16,000 changes/s, 100,000 documents, idle machine | 4 cores | 8 cores | 12 cores |
|---|---|---|---|
| Send delay p99 in a new process's first 4 s (ms) | 364 | 177 | 571 |
| In each later 4 s (ms) | 3 | 3 | 2 |
| Cores in use then | 1.4 to 1.6 | 2.1 to 2.3 | 2.7 to 2.8 |

So the usual warm-up covers its compilation, and it needed no change.

The write p99.9 of corresponding trials was nearly the same in all three runs (279, 279 and 277 ms; 397, 408 and 408), which points to the workload. The hottest ticket gets 0.12% of a
client's writes, and each waits for the previous one's acknowledgment: 18 a second at 50 ms keep that queue 90% busy. We left the workload as it is,
and report the wait as `write send delay`. Each client of `bench scale` has its own hot tickets, so more clients shorten it.

## 100M documents

No client can hold the reference, so `bench scale` had no correctness gate.

| Option | Result |
|---|---|
| Compare with the cluster's exact search | Misses a lost write and wrong statistics. |
| Each client scores its own share | Samples, statistics and hits must travel between machines in three rounds. |
| Record the written documents | 27 MB/s at 50,000 changes/s. |
| **Record only each write's commit timestamp** | 1.4 bytes a write in a run at 750 changes/s. One machine generates everything again, after the cluster is released. |

The check reads all versions twice, for statistics and for each sample's best 110 documents in each lane. Those documents and statistics form a small
collection, so the existing response checker judges the answer unchanged. It costs about 65 core-µs a version with 795 samples.

On 200,000 documents with two clients, one replay stopped by SIGTERM, and a broker killed with 48 writes of unknown outcome, 0 of 795 answers were wrong. Without
the first replay's record, 781 were.
