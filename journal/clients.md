# Client behaviour

## Read your writes

| Scope of the remembered `commit_ts` | Cost |
|---|---|
| One for the client | A busy tenant's writes make every other tenant's reads wait for the newest write. |
| A map by collection | It grows without bound with 100,000 collections, and evicting an entry breaks the promise. |
| **1,024 slots by hash of the name** | Chosen: 8 KB, and a collision only waits longer than needed. |

These were compared by reasoning, not measured. The feature is on by default, since a stale read after one's own write looks
like data loss. `ClientOptions.NO_RETRIES` turns it off: benchmarks and `verify` must send exactly the requests that they record.

## Retries

A write whose operations all have versions could be repeated safely, but it would appear twice in the change feed. The clients
never repeat a write that may have committed, and leave that choice to the caller.

## Python

Responses are typed dictionaries, not data classes: the parsed JSON is returned without conversion, and a newer server's fields
pass through. On a loaded machine, a hybrid search cost the Python client 0.7 to 0.8 ms of CPU and a Java client 0.6 to 0.8 ms
after only 1,000 warm-up calls. Both had the same median latency, so no faster HTTP library was tried.

## Does the reference catch bugs in the newer features?

The reference has its own query parser (regular expressions), Porter stemmer (rule tables; the servers use Lucene's) and version
rules. Four bugs were planted in the servers, one at a time, and each ran under `verify` for 20 s.

| Planted bug | Violations | Answers |
|---|---:|---:|
| A versioned delete loses a tie | 696 | 1,500 |
| Hybrid search keeps vector hits that violate a phrase | 31 | 1,530 |
| Lane weights are divided in float32 | 7 | 1,317 |
| Snippets are cut in UTF-16 units | 24 | 1,264 |

Without them, three runs with flush intervals of 300 ms to 2 s, 24 node kills (some with the reader's disk wiped) and 1,480 merges
had no violation in 71,872 writes and 58,380 answers. One run used multilingual text and Hadoop bug reports. The only disagreement
in any run was the reference's own: it lacked `average_length` for a vector search with `explain`.
