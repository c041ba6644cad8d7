# Text conditions in the vector lane

## Problem

`hang -android` with a client vector had no hits, although 30 of 180 documents qualified. The vector lane returned its nearest 100, all about
Android, and the broker then removed them. Phrases and `"match": "all"` had the same fault. The verifier's reference had the same rule, so no run could show it.
Only keyword readers can test a condition, and only vector readers can rank by distance.

## Options

| Option | Documents read, for a window of W and Q of N that qualify | Result |
|---|---|---|
| Postings and text on the vector readers | None | Not built: it doubles the keyword index for an optional feature. |
| Page down the neighbours, and test their ids | W * N / Q, or N if Q < W | Not alone: a rare phrase would read the whole collection. |
| List all that qualify, and score their ids | Q | Not alone: nearly every document satisfies an exclusion. |
| **Both in turns, until one finishes** | Twice the smaller | Chosen. |

Choosing by a count was rejected, because counting the matches of a phrase reads the text of every candidate. The first round asks for twice the window, so a
condition that rejects under half of the neighbours takes no more rounds than before. A keyword window that is not full is already the list of all that qualify.

The search is refused once both scans have passed 100,000 documents. By calculation, conditions that are independent of the vectors reach that only above
100M documents at the default window. One that rejects exactly the nearest documents reaches it from about 200,000.

## Measurements

260,000 documents with random vectors of 8 dimensions on 8 partitions, all ten nodes and the client on 4 cores of a busy machine. Each figure is the median of 7
searches; the second run followed a restart. The earlier release was not timed.

| Condition | Two runs (ms) |
|---|---|
| None | 11, 13 |
| Excludes a random tenth | 25, 44 |
| Requires a random tenth | 107, 115 |
| Requires 1% | 141, 124 |
| Requires 0.01% | 26, 11 |
| Requires a tenth of the farther half | 386, 425 |
| Excludes the nearer half | Refused after 2,572, so the default `timeout_ms` ends it first |

The top 20 equalled a brute-force script's, once that script also ordered ties by id. The middle rows are the price. Skipping the second scan while the share of neighbours that
qualify predicts a full window would shorten the third; it is untried.

## Two related rules

- **A lane of weight 0 adds no hit.** It still runs, so that hits keep both lanes' entries and counts keep their meaning.
- **A listing runs as a keyword search.** The rule applies after parsing, not to an absent `query`: the Java client always has a mode and a query, and `-spam` has nothing to rank by either.
