# The write log: batching, retries and delivery

A write must commit at most once, a refusal must be final, and a killed or paused leader may cost under 2 s. The log also
shares its cores with queries, and a Raft entry costs milliseconds of CPU whatever its size.

All figures are from the default local cluster with one broker, on a shared 32-core virtual machine at a load average of 38
to 48. They compare options; they are not capacities.

## Batch interval

400 single-document writes a second, open loop, 7 s measured after 5 s of warm-up. CPU is the sum of the three processes
that run the log and the sequencer, without JIT compiler threads. Only the broker was restarted between runs, so the log
nodes were warmer in later runs.

| Run | Least interval between batches | Cores | Write p50; p99 (ms) |
|---|---|---|---|
| 1 | none (one batch in flight) | 3.63 | 31; 53 |
| 2 | 20 ms | 1.61 | 38; 58 |
| 3 | none | 2.31 | 35; 59 |
| 4 | 10 ms | 1.80 | 33; 50 |
| 5 | 40 ms | 0.64 | 38; 62 |

The first guess was 20 ms. Latency barely depends on the interval, because without one a record waits for the batch in
flight and for busier Raft groups instead, so the interval is **40 ms**. Two cases skip it: a full batch (1 MiB), and a
record that arrives while no other is pending, so that a sequential client never waits.

## At most once

- **Commit deadline: 4 s after the latest cut.** That is about three times the worst failover below, so a failover voids
  nothing, and it is under the default write timeout of 5 s, so a batch that is stuck in one shard can still move.
- **Deduplication is bounded by the log, not by a clock or a count.** A shard ignores a batch whose deadline is 60 s below
  the highest deadline in its log, and remembers only newer ids. A fixed-size table was rejected because a burst could evict
  an id whose duplicate is still before its deadline. Per-writer sessions were rejected because they need an expiry too.
- **Snapshots lag.** The log is compacted minutes behind the applied index, so a snapshot must hold the ids as of that older
  entry. They are rebuilt from the entry index, and a test replays from random checkpoints and compares every reply.
- **Proof of void.** Once the cuts pass the deadline, a batch is void if its record numbers are in none of them or, without
  a reply, if its shard had no range at all. If the shard sequenced something and no member answers, nothing is proved and
  the result is `commit_unknown`.

## Finding the leader

A paused leader fails no call. A short call timeout with a resend would load a leader that is only slow with copies of
large batches. Instead the call stays open, and after 150 ms the writer probes all members with the batch id alone. Any
member that has applied the batch answers for it, and one that claims to lead gets the records.

Longest write while each of the three log and controller processes in turn was paused for 4 s, or killed and restarted, with
four clients:

| Fault | First trial (ms), load average up to 100 | Second trial (ms) |
|---|---|---|
| SIGSTOP | 144, 829, **3,001** | 200, 628, 1,353 |
| SIGKILL | **2,621**, 1,046, 816 | 743, 530, 751 |

The two long gaps came from the Raft layer: a resumed leader stalled for 5 s while stepping down, so the next fault left no
majority. The second trial has that fixed. Both trials used the 20 ms interval. No write failed, and the change feed equalled
the acknowledged writes (2,807 and 3,905).

## Push, ahead of the cut

A pull for each cut would put a round trip between the cut and visibility. Members push filtered entries as they apply
them, so the data is normally buffered when its cut arrives. Consumers prefer the leader, which applies first, and leave
a member after 300 ms of silence. That timeout doubles after each round over the members, or a large page on a busy machine
would never arrive. The pull design was not built or measured.

Known cost: every subscriber gets a small progress message for each entry, even one outside its partitions, because a range's
partition set does not say which of its entries match. [log-fan-out.md](log-fan-out.md) replaces that, and
[write-path-cost.md](write-path-cost.md) changes the batch interval and the proof of void.
