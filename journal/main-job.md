# The main job and its target

## Problem

A search service can be fast at many things. We needed one number to decide between designs.

## Options

| Candidate | Why not, or why |
|---|---|
| Read-only queries a second | It rewards force-merged indexes and caches, which a help desk never has. In early experiments OpenSearch did 31 hybrid queries/s a core read-only, and 12.5 under writes. |
| Latency of one query | It ignores batching, which the vector lane lives on: 3.15 core-ms for a lone query against 0.90 in a batch of 16. |
| CPU of the readers alone | It hides the price of our promises. In the first cluster run the log, the controller and the brokers took more CPU than both lanes. |
| **Goodput** | Chosen: the highest open-loop rate of hybrid top-10 queries, with two document changes a query, that passes every gate. All roles share the cores. |

The gates are p99 within 150 ms for queries and writes, staleness within 2 s, no wrong answer, vector recall of 0.95 at 10
in every query class, and no growing backlog. A refusal counts as late, so shedding load cannot raise the number.

## Target

Twenty times the best peer on the same 8 cores and 1M documents. The peer held about 100 queries/s in early experiments, so
the budget is 4 core-ms for one query and two writes, over ten processes. At full scale (3 billion documents, 200
partitions) the budget is 1.28 core-ms for one lane of one query on a 15M-document partition.

## What we guessed wrong

We expected the vector lane to be the only cost that mattered. That holds at 15M documents a partition. At 1M documents on one
machine, the costs that do not grow with the corpus (Raft entries, thread wake-ups, HTTP and JIT compilation in ten JVMs)
were larger. [goodput.md](goodput.md) has that work.
