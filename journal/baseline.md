# The baseline

Commit `4c22861`, tagged `baseline`, is the first that runs the whole contract on separate processes and meets the idle budget.
Later versions are measured against it.

## Goodput: 1,600 queries/s on 6 cores

`whole-corpus`, 1M documents, seed 1, two document changes a query. One virtual machine with 8 AMD EPYC (Zen 5) vCPUs and
32 GiB: all ten server processes on 6, the replayer on 2. One run; each rate had 25 s of warm-up and 60 s of measurement.

| Queries/s | Result | Query p50; p99; p99.9 (ms) | Write p50; p99 (ms) | Cores: broker; log and controller; indexer; keyword; vector |
|---:|---|---|---|---|
| 1,200 | Passes | 20.7; 41.4; 63.5 | 47.6; 86.1 | 0.76; 0.36; 0.08; 0.99; 1.05 |
| 1,600 | Passes | 28.0; 50.9; 67.8 | 48.2; 91.3 | 0.87; 0.37; 0.10; 1.31; 1.38 |
| 2,000 | 19% refused | 47.8; refused | 50.0; 91.1 | 0.91; 0.38; 0.08; 1.26; 1.65 |

At 1,600 queries/s, vector recall by query class was 0.963 to 0.988 at 10 and 0.946 to 0.977 at 100. Staleness was at most
33 ms, and all 240 sampled answers were right. The load ran at 43,900 documents/s.

At 2,000 queries/s the cluster refused with 1.7 cores unused. Admission control, not CPU, set this figure
([goodput.md](goodput.md)). Other machines of the same type were up to three times slower, so compare only on one machine.

## Small machine

On 2 vCPUs and 8 GiB, `demo` ran in 20 s, and `cluster up` served after 20 s and used 2.1 GiB. The idle cluster used 0.57, 0.39 and
0.31 cores in the first three 20 s windows; it falls as the JVMs finish compiling.

## Relevance

nDCG@10 is in [docs/relevance.md](../docs/relevance.md). Vietnamese misses the target ([latin-accents.md](latin-accents.md)).
