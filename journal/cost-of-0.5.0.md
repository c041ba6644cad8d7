# What the fixes of 0.5.0 cost together

Release 0.4.0 (`721b743d`) and `30bf2986` ran in turn, three times each, on an otherwise idle 32-core AMD EPYC machine with 8 cores for the cluster.
That commit precedes the change to the read queue.

```sh
bin/tidemark bench generate --workload-directory workload --documents 300000
benchmarks/rate-ladder --workload-directory workload --rate 1000 --warm-up 25s --duration 15s --samples-per-class 3
```

| At 1,000 queries/s: median (range) | 0.4.0 | With the fixes |
|---|---|---|
| Cores of all nodes | 3.02 (2.86 to 3.79) | 4.20 (3.63 to 4.45) |
| Keyword readers | 0.85 (0.80 to 1.10) | 1.33 (1.11 to 1.41) |
| Vector readers | 0.87 (0.83 to 1.08) | 1.40 (1.18 to 1.47) |
| Query p99, ms | 23 (21 to 28) | 35 (29 to 36) |
| Write p99, ms | 70 (69 to 78) | 74 (72 to 75) |

The machine became faster during the series; within each pair of runs, the fixes took 17%, 39% and 27% more CPU. No query was refused, and no
sampled answer was wrong. Most of the cost is in the readers, which points to [block verification](k13-open-file-damage.md); no run isolated it.
Goodput was not measured.
