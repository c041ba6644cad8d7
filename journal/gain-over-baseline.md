# Gain over the baseline

On 8 cores with 1M documents, commit `c140930` sustained 1,500 queries/s and the baseline (`4c22861`) 600, in each of three
runs: 2.5 times as many. The next rates, 2,000 and 800, failed, so the rates tried bound the ratio between 1.9 and 3.3.

These rates pass the latency, acknowledgment, staleness and correctness gates. They are not goodput in the full sense: each of those
trials failed `steady_state`, three of the six also failed `vector_recall`, and `bench run` reported a goodput of 0 in every run.

## Method

One virtual machine with 32 AMD EPYC vCPUs ran nothing else, but its host was shared. The commits alternated, each with a fresh
cluster on cores 0-7, its own defaults, and its own client on the other 24. Seed 13 was not used for tuning.

```sh
bin/tidemark bench generate --workload-directory /tmp/workload --documents 1000000 --queries 800000 --seed 13
benchmarks/rate-ladder --workload-directory /tmp/workload --warm-up 2s --duration 20s \
  --rate 1000,1500,2000,2600,3300,4100,5000,6000,7200
benchmarks/rate-ladder --workload-directory /tmp/workload --warm-up 2s --duration 20s \
  --rate 400,600,800,1000,1250,1550,1900,2300,2800 --launcher BASELINE_CHECKOUT/bin/tidemark
```

## Results

Each cell lists runs 1, 2 and 3. A p99 is "refused" when more than 1% of the queries were.

| Commit | Queries/s | Query p50 (ms) | Query p99 (ms) | Refused (%) | Write p99 (ms) | Server cores |
|---|---:|---|---|---|---|---|
| Baseline | 400, cold | 34, 48, 32 | refused | 5.5, 14.2, 2.2 | 100, 107, 105 | 6.15, 6.69, 5.96 |
| | **600** | 32, 36, 31 | 61, 80, 59 | 0, 0, 0 | 89, 92, 87 | 4.35, 5.00, 4.11 |
| | 800 | 39, 64, 37 | refused | 3.8, 30.1, 1.0 | 88, 91, 87 | 4.73, 4.63, 4.84 |
| | 1,000 | 67, 80, 50 | refused | 36, 44, 19 | 88, 89, 89 | 4.27, 4.27, 5.13 |
| | 1,250 | refused | refused | 55, 62, 56 | 89, 94, 90 | 4.33, 4.66, 4.50 |
| | 1,550 | refused | refused | 66, 70, 66 | 93, 94, 90 | 4.59, 4.69, 4.43 |
| | 1,900 | refused | refused | 73, 72, 74 | 96, 94, 92 | 4.98, 4.67, 4.54 |
| | 2,300 | refused | refused | 78, 80, 79 | 98, 93, 95 | 5.01, 4.85, 4.98 |
| | 2,800 | refused | refused | 84, 82, 83 | 117, 99, 97 | 5.80, 5.11, 5.32 |
| `c140930` | 1,000, cold | 90, 67, 57 | refused | 24.3, 20.4, 9.0 | 105, 107, 103 | 6.77, 6.26, 5.74 |
| | **1,500** | 63, 66, 64 | 131, 135, 129 | 0, 0, 0 | 96, 100, 100 | 5.00, 5.17, 5.07 |
| | 2,000 | 76, 83, 79 | 164, 188, 153 | 0, 0, 0 | 98, 99, 96 | 5.92, 6.37, 6.06 |
| | 2,600 | 251, 184, 195 | refused | 43, 33, 41 | 104, 100, 105 | 5.66, 5.88, 5.69 |
| | 3,300 | refused | refused | 64, 55, 65 | 112, 110, 106 | 5.25, 5.44, 5.17 |
| | 4,100 | refused | refused | 75, 72, 75 | 117, 108, 114 | 5.57, 5.52, 5.35 |
| | 5,000 | refused | refused | 84, 76, 80 | 193, 120, 114 | 5.19, 5.76, 5.35 |
| | 6,000 | refused | refused | 90, 83, 83 | 196, 123, 115 | 5.06, 5.40, 5.29 |
| | 7,200 | refused | refused | 89, 88, 88 | 144, 125, 131 | 5.58, 5.49, 5.55 |

| | Baseline | `c140930` |
|---|---|---|
| Server CPU for each query at the bold rate, with writes (ms) | 7.3, 8.3, 6.9 | 3.3, 3.4, 3.4 |
| Load, until searchable (s) | 36.1, 36.9, 29.7 | 18.4, 17.4, 17.3 |
| Lowest class's recall at 10, at the bold rate (gate 0.95) | 0.93, 0.94, 0.95 | 0.98, 0.97, 0.985 |
| The same at 100 (gate 0.90) | 0.967, 0.966, 0.968 | 0.881, 0.932, 0.935 |
| Wrong answers of 720 checked | 0, 0, 0 | 0, 0, 0 |
| Python loop before the run (s); 0.3 on a quiet machine | 0.64, 1.19, 0.62 | 0.65, 0.64, 0.64 |
| Time that the vCPUs waited for the host (s) | 2, 58, 2 | 180, 1, 2 |

Staleness was at most 158 ms. Part of the gain costs latency: the median at the bold rate doubled.

Both commits lose throughput under overload while 2 to 3 cores are unused. `c140930` answered all of 2,000 queries/s, but only
1,480 to 1,730 of an offered 2,600, and 800 to 890 of 7,200. The cause was not examined.

## What this does not show

- **Later commits.** Two changes followed `c140930`. One raises vector recall at 100 from 0.943 to 0.972, for about 24% more vector
  search CPU. The other fixes a client bug that sent most searches to one broker. Neither is in these runs.
- **A warm cluster.** The passing trial was the second, after only 22 s of queries, and each later trial had a higher rate.
  Compilation takes minutes ([goodput.md](goodput.md)), so both commits may sustain more when warm.
- **Steady state and recall.** 20 s is less than the baseline's flush interval and twice that of `c140930`. Recall comes from at most 10
  samples a class, too few to confirm or refute the gate.
- **Other machines and workloads.** The baseline reached 1,600 queries/s on 6 cores of a faster machine ([baseline.md](baseline.md)).
  `tenants` was not run.
