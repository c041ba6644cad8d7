# Typos, synonyms, boosts and collapse

Each must be exact at the snapshot, the same on every page, and free when unused. So none changes a stored file or the scan of a plain query.

| Option | Design | Why |
|---|---|---|
| `typos` | A round before the search. Readers list similar terms from a vocabulary that they derive on first use, and count only visible rows that pass the filter in the searched fields. | A stored structure would cost every flush and merge. Counting on postings means that a correction cannot reveal another word. |
| `synonyms` | Variants of a query word, in the broker | Variants already stand in for words under `"match": "all"`. |
| `boosts` | The broker fetches the window's attributes and sorts it again. | The lanes' score bounds stay valid. |
| `collapse` | The broker continues each lane with a filter that excludes the values so far. | A round finds a new value however many documents share one. |

## The correction rule misses 85%

The goal was 85% top-10 success after one dropped letter. `benchmarks/search-features` drops a random letter of one of three subject words, and
gets 81% on hadoop-bugs and 79% on banking77. In 7% of the queries the result is a word that some document has (`files` to `file`, or a real
misspelling such as `hadop`), which the rule leaves alone. In most other misses a more frequent neighbour wins: `exceptons` becomes `exception`.

A brute-force model over the same 1,000 queries counted how often the chosen word is in the source document:

| Rule | hadoop-bugs | banking77 | medquad |
|---|---:|---:|---:|
| Most frequent within the distance (the API's rule) | 80.7% | 80.4% | 84.8% |
| Fewest edits, then most frequent | 84.1% | 83.6% | 87.6% |
| Most documents that also have the query's other words | 90.7% | 91.2% | 88.7% |

Only the last reaches the goal. We kept the first, because the API specifies it and independent references reproduce it. The last would be a new option.

## Cost

The goal was three times a plain page for fields, typos, collapse and a boost together. Keyword mode is the hard case, because its plain page is cheap.
On 1M documents it first took 3.1 times the CPU, and a third of the keyword reader's time went to scanning vocabularies, once for each segment.

| Change | The scan's share of the reader's samples | CPU against a plain keyword page |
|---|---:|---:|
| A 64-bit signature for each term, grouped by length | 32% | 3.10 |
| Groups also by digit count | 25% | 2.86 |
| Signatures as bit planes, and no general decoder for ASCII | 18% | 2.83 |

We guessed that identifiers made up most of the scan. They did not: ordinary words remain, repeated in every segment. The machine was busy, so the
last two ratios are not distinguishable. Fetching only the start of a collapsed hybrid window took that page from 1.9 to 1.2 times a plain one on 2,503 documents.

**On 200 partitions the goal is missed:** 6.3 times the latency and 7.3 times the CPU with 200,000 documents, in one short run of 100 queries. It was not profiled.
The likely cause is that every segment repeats the common words, which one vocabulary for each collection and reader would remove.

## A wrong answer that the longest query exposed

Each term rounds a 16-bit sum up by at most 2, and the scale of the weights was what remained. From 14,302 terms in one range it was zero or negative, and the
range had no hit. Tests stopped at 8,192 terms, although a query can have as many variants again. The variants of zero-padded numbers made an existing test
reach it; 8,192 hyphenated words did so with the earlier tokens too. A plan now adds at most 12,288 terms and looks up the others. A lower limit on variants
would have changed which documents match.
