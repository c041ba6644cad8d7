# Text fields: tagged terms, and views derived on first use

## Problem

A support desk wants subjects to weigh more than bodies, a search of subjects alone, and private notes that no customer's search can observe. So a
search of any subset of the fields must equal that of a collection with only those fields, including `df`, each length and the average.

The obstacle is [the length order](length-order.md). The scan is fast because a block's rows are sorted by length, and every subset has other lengths.

## Options

Only the last was built. The figures of the others are arithmetic.

| Design | Postings stored | Search of a subset | Verdict |
|---|---|---|---|
| A block for every subset | Each token `2^(F-1)` times: 4 for 3 fields, 16 for 5 | As a plain one | Limits a collection to 3 or 4 fields |
| Blocks for subsets that the collection declares | Once for each | As a plain one | A new search page would need a new collection |
| Postings for each field, summed in the scan | Once | Reads every posting of its terms, because a score is not a sum over fields; length bounds and the skipping of ties are lost | A second scanner to tune, and the default search pays too |
| A field mask in each posting | Once | Cannot give a subset's frequency | Wrong |
| **Summed terms, terms for each field, and cached views** | Twice | As a plain one, after first use | Chosen |

## Design

- **Ordinary terms have the weighted sums.** A search of all fields runs the code of a plain collection.
- **Each field also has tagged terms** in the same dictionary, and its length is the frequency of two more. Flushes, merges, repairs and patches copy them like
  any term. No file format changed, so there is no migration. Whoever tunes the lane must keep only exact frequencies and arbitrary term bytes.
- **A field view is a `SegmentBlock`** with its own length order and ranges, in native memory. A token's first query sums its fields' postings, renumbers
  them and encodes them as a file would. The scan, the statistics, the filters' cache and the proof do not know about fields. A head's view keeps the head's rows.
- **Stored text describes itself:** `0xFF`, which UTF-8 never has, then each field's name, number, weight and text. No consumer of the log needs the catalog.
- **Readers drop the other fields** before a phrase check or a fetch. Highlights, explanations and response limits in the broker never see them.

## The API

| Question | Answer | Reason |
|---|---|---|
| `text` in a collection with fields | Refused | An implicit field would have no weight and no name to exclude it by |
| Weights | Integers to 100 | Frequencies stay integers. A length can reach 10^8, so the counting sort by length now compares the longest rows |
| A patch of one field | Refused, as for `text` | Vector readers have no text from which to recompute the embedding. A read and an upsert in the broker would lose concurrent writes |
| Hybrid mode without client vectors | The keyword lane alone, with fused scores and the rank window | A score keeps its meaning when a caller adds `search_fields` |
| Hybrid mode with client vectors | Both lanes; conditions see only the searched fields | Only the client knows what its vectors cover |
| `search_fields` with every field | No built-in embedding either | Otherwise the answer would show whether another field exists |
| `snippet_count` | For each field | A long body would otherwise displace the subject's snippet |

## Measurements

Subjects are real questions and bug summaries. Bodies and notes are real sentences, 390 bytes a document in all. Queries are 3,000 other real questions (300 at a
million rows). One thread calls `KeywordSearch` on one source in memory, without block verification. Each cell is the median of five alternating passes, in
microseconds a query. The machine was shared: slow passes took up to twice the median, and one took nine times.

| Rows | Search | Plain | All fields | Subject | Subject and body |
|---|---|---|---|---|---|
| 2,000 in a head | Top 10 | 60 | 59 | 44 | 92 |
| 2,500 | Top 10 | 31 | 36 | 41 | 39 |
| 50,000 | Top 10 | 62 | 86 | 125 | 100 |
| 1,000,000 | Top 10 | 343 | 375 | 531 | 385 |
| 1,000,000 | With a count | 726 | 995 | 1,024 | 932 |
| 1,000,000 | With a prefix | 829 | 1,245 | 1,322 | 941 |

At a million rows the keyword file has 236 bytes a document against 101, and takes 17 to 19 s to build against 7 to 10.

The first version had three gaps:

| Gap | Cause | Change | Before | After |
|---|---|---|---|---|
| A prefix in two fields, a million rows | Its rows were renumbered for each query, and cached only if it had 512 terms | Renumbered rows count towards that threshold | 3.8 times plain | 1.1 |
| Two fields in a head | The sum sorted two lists that were already in order | A merge without branches | 3.1 times plain | 1.5 |
| The first search after a merge, for an absent word | It built the view | A new large segment gets the views of its collection's last four field sets as it opens | 140 to 180 ms | 52 ms |

We expected subjects alone to be the cheapest search, since they have the fewest postings. They are the most expensive. Each subject occurs about 50 times
among the million, so ties are the likely cause; we did not confirm it.

## What remains

- Postings are still derived on the query path. On a new segment of a million rows, the first query took 135 to 150 ms and the next nine about 30 ms each. With a new field set
  the mean was under 2 ms after 100 queries. Segments of tens of millions of rows should derive the cached tokens of their inputs as they open.
- Searches that need the same new view wait for it on their worker threads.
- Views are limited to an eighth of the heap's size, or 16 million rows for each GiB. Beyond that they are derived repeatedly.
