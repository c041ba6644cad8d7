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
sampled answer was wrong. Most of the cost is in the readers, which points to [block verification](bugs/k13-open-file-damage.md); no run isolated it.

## Verification after use

The same commands then compared `6016e2fa` with `d627b098`, which also [verifies each block after a search](bugs/k13-open-file-damage.md).

| At 1,000 queries/s, in the order of the runs | `6016e2fa` | `d627b098` |
|---|---|---|
| Cores of all nodes | 3.92; 3.67; 4.64 | 4.55; 4.52; 5.93 |
| Keyword readers | 1.19; 1.12; 1.45 | 1.29; 1.28; 1.71 |
| Vector readers | 1.30; 1.23; 1.55 | 1.89; 1.88; 2.36 |
| Query p99, ms | 38; 29; 46 | 43; 35; 73 |
| Write p99, ms | 75; 72; 86 | 80; 77; 100 |

That is another 16% to 28% within each pair. Nothing was refused, and no sampled answer was wrong.

## Goodput and overload

`benchmarks/failure overload --start-rate 3000 --seed 5101` ran in turn on the same kind of machine: 1M documents, and 16 cores for the cluster.
`6016e2fa` precedes the verification after use, so today's goodput is probably lower still.

| In the order of the runs | 0.4.0 | `6016e2fa` |
|---|---|---|
| Goodput, queries/s | 4,781; 3,562; 4,922 | 2,875; 3,094; 3,000 |
| Answered a second at three times that rate | 5,370; 4,562; 5,096 | 2,864; 3,420; 3,241 |
| p99 of answers, ms | 191; 217; 198 | 224; 197; 209 |
| p99 of acknowledgments, ms | 159; 136; 152 | 116; 112; 118 |
| p99 of refusals, ms | 43; 50; 43 | 51; 49; 61 |

The median goodput fell by 37%. All six runs failed the gate of 150 ms for answers (K48). None had a wrong answer among its 320 samples.

## Pinned cursors

`benchmarks/failure pinned-cursors --goodput 3000 --seed 5102` ran in the same way, so both builds got 2,100 queries/s. That is 70% of the goodput of
`6016e2fa` above. The goodput of `5381ad36` was not searched, so these runs may exceed the scenario's 70%.

| In the order of the runs | 0.4.0 | `5381ad36` |
|---|---|---|
| Failed gates | 0; 0; 0 | 0; 3; 0 |
| Refused queries | 0; 0; 0 | 0; 1,854; 0 |
| Failed pages | 0; 0; 0 | 0; 522; 0 |
| Query p99, ms | 39; 40; 46 | 84; 182; 144 |
| Disk in the last third, kB a document | 5.6; 5.5; 5.5 | 6.4; 6.4; 6.4 |

No page was shifted, and no sampled answer was wrong. The median run took 57% more CPU time. The cause of the refusals was not investigated (K40).

## All server fixes

The commands of the first section compared 0.4.0 with `5a850d97` on the same kind of machine.

| At 1,000 queries/s, in the order of the runs | 0.4.0 | `5a850d97` |
|---|---|---|
| Cores of all nodes | 2.83; 2.90; 2.87 | 4.73; 5.21; 4.54 |
| Keyword readers | 0.78; 0.81; 0.77 | 1.36; 1.55; 1.31 |
| Vector readers | 0.85; 0.83; 0.83 | 1.93; 2.07; 1.85 |
| Query p99, ms | 24; 22; 22 | 38; 54; 36 |
| Write p99, ms | 70; 69; 68 | 77; 92; 77 |

The median CPU use rose by 65%. Nothing was refused, and none of each run's 24 sampled answers was wrong.
