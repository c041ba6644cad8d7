# Prefixes of stemmed words are checked against the text

`cancellation` is indexed as `cancel`, so the prefixes `cancella` to `cancellatio` matched nothing.

| Option | Outcome |
|---|---|
| Also index each unstemmed word | Not built: it enlarges the index, changes `length`, and does nothing for existing collections. |
| Match every stem that the prefix starts with | Not built: `cancella` would match `can`. |
| Match the stems of the prefix's completions by Porter's suffixes | Complete, but `off` matches `of`, the stem of `offing`. |
| Use those stems as candidates, and read their text | Chosen: exact, and it needs no reindexing. |

A property test over generated suffix chains checks that the candidates include the stem for every prefix. It found one missing ending
(`ful`), and then passed for 1,000,000 words.

Rows are verified lazily, as for phrases, so the cost is high only when a common stem rarely matches. Median latency of 7 requests on medquad
(16,407 documents, 8 partitions, a busy machine):

| Prefix | Candidate stem | Top 10 | With `count` |
|---|---|---:|---:|
| `off` | `of` | 4 ms | 120 ms |
| `medicatio` | `medic` | 9 ms | 57 ms |
| `inn` | `in` | 50 ms | 166 ms |

With `count` this grows with the collection. A list of each segment's unstemmed words would remove most of the false candidates.
