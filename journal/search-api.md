# The search and feed API

## Problem

A help desk needs phrases, exclusions, type-ahead, facets, snippets and its own vectors. Each had to be exact at the query's
snapshot, and free for a request that does not use it.

## Decisions

| Question | Choice | Rejected, and why |
|---|---|---|
| Query syntax | One flag for each operator; every text is a valid query | Always on: pasted logs are full of quotes and hyphens, and released queries would change meaning |
| Phrases in a hybrid search | The vector lane ranks as usual, and the broker fetches the text of its hits and removes violations | A check in the vector lane: its readers hold no text. No check: an excluded word would come back through the other lane |
| `match: "all"` in a hybrid search | Keyword lane only | Removing vector hits too: the vector lane could then add nothing |
| Prefix score | A constant 1.0 | BM25 over the expansions: it needs a global document frequency for thousands of terms, and a cap on them would make results depend on the segment layout |
| Highlights and explanations | The broker tokenizes the fetched text again | Stored positions: every collection would pay for them |
| Offsets | Code points | Bytes or UTF-16 units: each suits one language, and can split a character |
| The stored vector of a hit | `document_vector` | `vector` was already the lane's rank and score |
| Vector components | Parsed directly to float32 | Through float64, `7.038531e-26` does not survive an export and import |
| Cursor digest | Only options that change the ranking, and only if they are set | Every option: page two would have to repeat expensive facets, and released cursors would end |
| Scan order | Groups of 8 partitions, merged by id | One partition at a time, which I built first: a restore then writes each page to one partition. All partitions at once: each call may exceed its byte limit by a document, so a page's memory would grow with the cluster |

The broker skips the phrase check's fetch when the keyword lane returned less than its window under a required phrase, because
that list then holds every document that can pass.

Token offsets in non-ASCII text come from normalizing the text in its smallest independent segments. ICU's boundaries alone are
not enough: accent stripping drops a mark depending on the letter before it, even one of combining class 0. A seeded test compares
the located tokens with the indexed ones.

## Cost when unused

CPU time of the best of 12 loops, in two runs on a loaded 32-core machine, on the benchmark's queries and documents:

| Step | Before: microseconds; bytes allocated | After |
|---|---|---|
| Parse a search | 1.3, 1.5; 2,413 | 1.0, 1.8; 3,014 |
| Parse a one-document write | 3.7, 3.3; 4,700 | 3.2, 3.2; 4,693 |
| Write a 10-hit response | 19.9, 24.1; 30,792 | 24.1, 26.2; 29,672 |

The differences are within the spread between runs. All three together are under 30 microseconds, so I left the attribute
decoding in the response as it is.

## What the tests found

- A 16 MiB `query` ran a 64 MiB heap out of memory before its length was checked, because Jackson decodes a string into
  characters first. The broker reserves four times the body, so that broke its budget. It now measures a string in the raw
  body when the body is over 1 MiB. An attribute value has no limit of its own, and is still decoded in full.
- A facet on an attribute of long distinct strings stayed below 100,000 values and moved 200 MB from the reader to the broker.
  A facet now also has a limit of 4 MiB.
- Highlighting 60 documents of 1 MiB in which every token matches took 10 s. It checks `timeout_ms` after each document.
- The OpenAPI test learns the routes from the broker's metrics and the request fields from its "unknown field" messages, so
  neither needs a second list. Its 3,000 schema-generated requests found no failure.
- On the Hadoop bug reports, 150 generated queries with phrases, exclusions, prefixes, counts, facets and sorts equalled a
  brute-force check. On XQuAD, 20 of 600 excerpts did not find their own paragraph as a phrase. All were five Chinese or Thai
  characters cut at a random position; the seven that I read start or end inside a Latin word or a number, or with a single
  character of a run, which no character pair represents. docs/search.md states that limit.
