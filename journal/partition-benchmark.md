# Measuring one partition of 3 billion documents

## Problem

`benchmarks/partition` sent a statistics round that the product no longer has, and no floor. It judged recall on the partition's own top 6,
which is rank 1,200 of the collection, so the vector lane was tuned for far more than the gate asks.

## True neighbours

The search generates the workload's own tickets 0 to 3B as token hashes, so any neighbour can be turned into text and indexed by the product.
A generator with only the same distributions would be faster, but its documents have no text.

| Step | Core-µs a ticket, 1,536 queries, busy machine |
|---|---:|
| Token hashes, and a 16-bit dot product with a proven margin before exact scoring | 4.3 |
| Drawing all of a ticket's random numbers before its table lookups | 3.6 |

We had guessed 1.3. The generator took two thirds of the first version, so a faster kernel would gain little. The result is cached.

| Median 10th; 100th cosine of one-word queries | This search | An early experiment in C++, with its own generator |
|---|---|---|
| 100M | .656; .578 | .656; .578 |
| 3B | .748; .688 | .747; .689 |

## Testing the product on them

| Option | Result |
|---|---|
| Apply the lane's rule to each neighbour | Tests a copy of the rule, and needs the lane's internals. |
| Plant all 100 neighbours of a query | The lane adapts to the scores that it sees, and a real partition holds 0.5 of them. |
| **Play each of the 200 partitions in turn** | About 80 searches a query, through the reader's RPC alone. |

The partition's own rows above the 100th score are deleted first, or a collection of 2 partitions would show each of them twice its share.
Planted rows are in the delta. That is fair only because a result does not depend on the layout, so `--check-own-rows` measures the same recall on
unplanted rows by exact search. At 3B it has only about 100 rows a class.

| Release 0.3.0, lowest class at 10; 100 | Planted | Own rows |
|---|---|---|
| 500,000 of 1M | .992; .964 | .999; .966 |
| 15M of 3B, seed 41 | .992; .991 | 1.000; .975 |

Planting is slightly pessimistic for identifier queries. They share a token, so we suspect that each sees the others' neighbours. A neighbour that 100 better or
equal hits displace counts neither way.

## Floors

Scaling this partition's own answer gives a floor that is too good. The benchmark builds a second partition and sends it the product's probes. That
took 837 core-s at 15M. The results are exact, so they are cached by request, for every index format.

## The ratio to release 0.3.0

That release's own benchmark has other queries, another recall, and ZGC where servers have G1. A script compiles today's benchmark against the release's
jars instead, with two small classes that call the release's own client code. Its statistics are its own counts times the partition count, and below 10 partitions it
fetches one document a query where it should fetch more, which favours it.

| Release 0.3.0, vector lane, 15M of 3B, one run on an idle 8-vCPU machine | Core-ms |
|---|---:|
| The workload's mix | 2.41 |
| Unfiltered classes | 1.7 to 2.6 |
| The workload's filters | 2.2 to 5.0 |
| Permissions that never repeat | 12.8 |

Permissions are reported beside the mix and not in it, so that the mix stays that of the goodput workload. The benchmark does not show
contention for memory among 32 busy cores, second rounds, or writes during a search.
