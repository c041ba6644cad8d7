# Admission control: a limit that does not sink

## Problem

The first limit held the median read latency at 60 ms. A healthy hybrid read under load already takes 35 to 50 ms, most of it
fixed waits: the vector lane's batch interval, the batch itself, and the fetch. A lower limit shortens none of them. So any
disturbance sent the limit to its minimum of 16, where two brokers answer about 540 reads/s, and the cluster refused reads with
2 to 3 of 8 cores idle ([goodput.md](goodput.md)). The window was one limit's worth of reads, which at the minimum is one batch:
a single pause lowered the limit several times.

## Options

| Option | Result |
|---|---|
| A minimum of 64 | Refusals at 1,500 queries/s fell from 23% to 2%, but a cluster that can serve only 300 a second would admit reads of over 200 ms |
| Follow the readers' queueing delay | Not built. With batching, a longer queue makes a longer batch, not a longer wait, so the signal is missing where it is needed. It also cannot see a saturated broker |
| Throughput times the target, as in BBR | Not built. It uses the mean latency, so a few one-second exact searches would push the limit to its minimum |
| **The 90th percentile against 110 ms, judged over time** | Chosen |

The target is the decisive change. If one read in ten takes over 110 ms, the 150 ms gate at p99 is lost anyway, so a refusal
then costs no goodput; below it, a refusal can only lose. Each read estimates the limit at which it would have met the target,
from the limit under which it was admitted. The limit falls only after four slow windows of at least 150 ms, by at most a
quarter each. A read with a longer `timeout_ms` gets a proportionally longer target.

## Result

`whole-corpus`, 1M documents, servers and replayer on 8 vCPUs of a machine whose other 24 were busy; single 30 s runs.

| Offered queries/s | Old limit: refused; cores in use | New limit |
|---:|---|---|
| 1,200 and 1,300 | 11.8%; 7.0 | 1.5%; 7.2 |
| 1,600 | | 13.5%; 7.5 |
| 2,000 | | 20.4%; 7.5 |

The answered rate at saturation went from about 1,100 to about 1,660 a second. Part of that is larger vector batches, which the
higher concurrency allows: the vector readers' CPU rose only from 1.6 to 2.0 cores.
