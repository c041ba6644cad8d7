# The built-in embedding's default weight

With equal weights, a document that both lanes rank anywhere in their top 60 beats one that only the keyword lane ranks first. The
hashed embedding weighs `order` like an order number, so it rarely ranks the one ticket with that number. Among 5,000 tickets,
`refund for order N` had ticket N on page one for 13 of 200 queries; keyword mode had it first in all.

The figures are from early experiments on samples of the four relevance sets. [Relevance](../docs/relevance.md) has the current ones.

| Option | Result |
|---|---|
| Weight 1 | nDCG@10 about half of keyword mode's on three sets |
| Weight 0.1 | Up to 0.08 below keyword mode |
| **Weight 0.02** | Chosen: within 0.007 of keyword mode. It reorders close ranks, and fills a page that the keyword lane leaves short. |
| Default to keyword mode | Not measured. It would drop the vector entries and refuse `weights` in existing requests. |

Client vectors keep weight 1: with a small learned model, hybrid search beat both lanes.

A low weight would allow skipping the vector lane for most pages. No code does, and the benchmarks pass equal weights, so their
figures stay comparable with earlier ones and with the peers'.

## Hybrid hits under `"match": "all"`

Vector hits that lack a word are removed after fusion, as for phrases. If the keyword lane has fewer matches than `rank_window`, its
ranking decides, and no round is added. Otherwise:

| Option | Result |
|---|---|
| Fetch the texts and match them on the broker, as was done for phrases | A second implementation of `all` and of the prefix clause, and up to 1,000 texts of 1 MiB a query. Removed. |
| **Send the ids to the keyword readers** | Chosen: one implementation, and the answers merge as a union. For the two most common words of 500,000 documents, a query took 13.6 ms with `all` and 6.0 ms with `any` (medians of 7, busy machine). |
