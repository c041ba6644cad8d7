# Admission control: a limit that does not sink

This policy has been replaced; see [read-queue.md](read-queue.md).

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

## Overload: telling a surge from a loss of capacity

At three times the goodput, the p99 of answers was 722 ms and that of writes 1,551 ms. With a restarted reader, the same code
refused 577 cursor pages that a longer wait would have served. One rule, "a queue of 700 ms is overload", was too slow for the
first and too quick for the second. Each row is one run of `benchmarks/failure overload` on an 8-core VM that also ran the replayer;
the rows are not from the same VM, and the runs marked * took their goodput from an earlier run.

| Step | Offered; answered a second | p99 of answers | Refusals | Writes |
|---|---|---:|---:|---:|
| Before | 6,834; 1,435 | 722 ms | 795 ms | 1,551 ms |
| Surge detection, a target that falls with the share of refusals, two writes for each read* | 6,834; 2,784 | 762 ms | 758 ms | 370 ms |
| The same with a target of 45 ms, on a slower VM* | 6,000; 976 | 141 ms | 54 ms | 175 ms |
| One target of 55 ms, an additive term, fast re-entry | 7,596; 2,571 | 132 ms | 37 ms | 222 ms |
| The client's rotation fixed, half a write for each read | 5,820; 3,483 | 134 ms | 126 ms | 247 ms |
| The same, another VM | 5,820; 2,754 | 450 ms | 167 ms | 366 ms |
| One write for each read, raised gradually; three runs | 6,264 to 9,399; 2,319 to 3,797 | 163 to 379 ms | 151 to 418 ms | 295 to 715 ms |

- **A surge is twice the peak throughput for 120 ms, with a queue.** It is shed at once and halves the limit. Any other queue may
  stand for 3 s, or until a read times out in it. Twice is more than the loss of one of two brokers causes.
- **The p99 of admitted reads is about twice their p90**, so a severe overload aims at 55 ms. At 45 ms the limit sank to its minimum.
- **A target that depends on the share of refusals is unstable.** The broker that refuses less gets the higher target, takes the
  readers and refuses still less. One target with an additive term makes the limits converge, as in AIMD.
- **The low target could sustain an overload** on a cluster whose reads take over 55 ms without queueing. It therefore applies only
  while demand is above the peak, and the normal target is tried every 20 s. This was tested in simulation only.
- **Writes must be shed too.** The replayer orders the writes to one document, so at 12,000 a second the hot documents queue for
  seconds. The budget is one write for each answered read and at least 500 a second, so a flood of reads cannot stop a trickle of
  writes. In the 450 ms run, all reads fitted during a probe, the overload ended, and the returning writes saturated the cluster;
  the budget now doubles each second in which no read is refused.
- **The client sent all searches to one broker.** Batches of searches and of writes alternate, and so did the brokers. The broker
  that saw only writes never shed them. I first blamed the exclusion of silent brokers.

No run passed. The steady state meets 150 ms, but the first two seconds do not, with a p99 of 200 to 900 ms; I did not find out how much
of that is the replayer on the same cores.

A load just at capacity is still served badly. At 3,714 queries/s on a VM that could answer 3,533, the queue grew to its timeout
every 8 to 15 s, and the p99 was 680 ms. It looks exactly like a temporary loss of capacity.

## With the replayer on its own cores

One VM, 6 cores for the cluster and 2 for the replayer, 7,596 queries/s offered; one run a row. The first row searched the goodput, and
the others took it from there, so their JVMs had never refused a request.

| Step | p99 of answers | Refusals | Writes | Answers in the first second |
|---|---:|---:|---:|---:|
| Release 0.2.0 | 120 ms | 52 ms | 152 ms | 429 ms |
| Brokers without uncommon traps, heaps that never shrink (dropped) | 155 ms | 98 ms | 186 ms | 318 ms |
| Pretouched node heaps, indexer tasks at `SCHED_IDLE` (dropped) | 208 ms | 219 ms | 395 ms | 494 ms |
| Replayer with a pretouched heap and without uncommon traps; no stack trace for a 429; proportional write budget | 140 ms | 48 ms | 141 ms | 205 ms |
| The same with 8 MiB regions and earlier tenuring | 128 ms | 72 ms | 140 ms | 236 ms |

**Most of the earlier misses were the replayer's.** In the worst seconds of the third row it was saturated while cluster cores were idle.
So the pass owes more to the measurement than to the admission rules.

- **Writes are shed in proportion.** One write for each read halved the writes of a workload with two, for as long as any read was
  refused. The budget is now one write a read when half the reads are refused, and two at a quarter. Not measured by itself.
- **Any overload lowers the target**, to 75 ms unless it is severe. At 1.5 times the goodput, answers had a p50 of 38 ms and a p99 of
  175 ms. I have no run of the old code at that load on this VM.
- **A queue within 20 s of an overload is shed after 700 ms**, not 3 s. I first chose 150 ms. At 70% of goodput that turned brief stalls
  into 20 to 400 refusals each, which renewed the rule for minutes.
- **The loss of a broker was a surge after all.** The peak decays, and the dead broker's clients repeat their requests, so the
  survivor saw more than twice its peak. On 26 cores it then refused up to half the reads and 70% of the writes for 20 s, although it could
  carry all of them. A surge must now also be 2.5 times the demand of the last two seconds, plus 200 ms of it. At 6,801 queries/s, the
  refusals after a broker kill fell from 43,037 to 0.

A surge that is recognized wrongly still costs 20 s where reads take over 55 ms without queueing. An earlier first probe would shorten that.
