# The brokers' and the log's share of a small cluster

## Problem

On 8 cores the brokers and the log took 30% of the CPU at capacity. Faster lanes raise that share.

## Profile

Two brokers at 1,500 hybrid queries/s and 3,000 changes/s, on a busy 32-core machine, by async-profiler.

| Broker | Share of samples | Log and controller node | Share of samples |
|---|--:|---|--:|
| Netty, gRPC and their system calls | 25% | Netty, gRPC and their system calls | 31% |
| Ranking, fusion and fetch | 19% | Log writers, with `fdatasync` (6%) | 16% |
| Writing responses | 14% | Followers' append handlers | 12% |
| Parsing and committing writes | 7% | Applying entries | 12% |

Most of the rest schedules threads. No method of ours is above 4%: parsing stored attributes for the response is 2.8%, and fusion 3.4%.
A second, hand-written attribute decoder would save about 0.5% of the cluster's CPU (calculated), so we did not write one.

## Fewer and fuller messages: no gain by itself

The guess was that a third of a broker's time goes to messages and wake-ups that a short delay would merge. A throwaway build switched
each variant on in running brokers, for six slices of 3 s each in random order. One 8-core VM (AMD EPYC) ran the cluster and the client at
3,000 queries/s, near saturation. Figures are medians for one query and its two changes.

| Variant | Broker core-ms | Log core-ms | Broker / log | TCP segments |
|---|--:|--:|--:|--:|
| Default | 0.409 | 0.236 | 1.73 | 4.8 |
| All queries and fetches wait 50 µs for each pending query | 0.354 | 0.210 | 1.69 | 3.8 |
| All queries and fetches leave every 3 ms | 0.321 | 0.200 | 1.61 | 3.7 |
| A batch's response yields before each flush | 0.349 | 0.192 | 1.82 | 3.2 |
| A batch's response waits 2 ms before each flush | 0.355 | 0.194 | 1.83 | 3.1 |
| The gRPC sender yields before it sends | 0.348 | 0.198 | 1.76 | 3.9 |
| One carrier thread | 0.311 | 0.190 | 1.64 | 5.6 |
| Every 3 ms, 2 ms before a flush, and one carrier thread | 0.295 | 0.189 | 1.56 | 2.6 |

No variant touches the log, so its column shows the machine's noise, and the default's slices happened to be slow. Relative to it, each variant
is within 7% of the default, and three together save a tenth of a broker, or 2% of the cluster. Near saturation, threads wait for a core and
their messages merge anyway: on `tenants`, a query cost the brokers 0.53 core-ms at 1,400 queries/s and 0.34 at 2,000. We kept none.

## Finding a collection

On `tenants`, looking a collection up by name in the view's skip list was 4% of a broker's profile. A hash map beside it takes 35 to 45 ns a lookup instead of
341 to 418 (5,000 names, three alternating rounds on an idle VM, warm caches). The cluster was not measured again.

## Shared snapshots: removed

A cache let the reads of a wide collection share one selected snapshot for 10 ms. It [gained nothing](merge-tree.md#each-part-by-itself): reads that arrive together
select the same snapshot anyway, and then share a batch.
