# A workload of real text

## Problem

Both lanes were tuned on one generator. On independent support-desk traffic, release 0.3.0 held 45% to 65% of its usual rate. The four
public data sets that we have hold 31,793 documents, and a benchmark needs millions.

## Options

| Option | Why not, or why |
|---|---|
| Repeat the documents | Every document has 31 exact copies at 1M, so every ranking is a few ties. |
| A word-level Markov model | It loses the words that a document repeats, which decide term frequencies. Not built. |
| Sentences drawn from the whole data set | No ticket has a subject, so neither postings nor vectors cluster. Not built. |
| **Sentences drawn near a source document** | The files are ordered by subject, so a Zipf-distributed distance keeps most sentences on one subject. It needs no labels. |

A third of the sources are single sentences, and those tickets would repeat. They join the halves of two sentences instead. Source
documents are equally likely, so each sentence is used about equally often.

## Result

| 1M documents, seed 1 | `real-text` |
|---|---|
| Words: mean; median; p99 | 119; 58; 851 |
| Text bytes | 814 |
| Distinct texts | 919,472; 8% of the tickets are canned replies by design |

| Release 0.3.0, 500,000 of 1M documents, one run on an idle 8-vCPU machine | Synthetic | Real text |
|---|---:|---:|
| Keyword lane, core-ms | 0.22 | 0.43 |
| Vector lane, core-ms | 0.28 | 0.27 |
| Keyword reader's bytes a document | 922 | 1,792 |

The keyword lane costs twice as much, as it did on the independent traffic. We did not tune the generator towards that figure.

## Limits

- The vocabulary is that of the sources, plus identifiers. A real dictionary grows with the corpus.
- Each sentence occurs about 30 times in 1M tickets, and about 90,000 times in 3B. At such sizes short tickets repeat, and neighbours are closer than real ones.
- Half of the tickets are medical answers, many of which follow templates.

The synthetic workloads are unchanged, byte for byte, although a table replaced `StrictMath.pow` in their sampler.
