# Responses under 128 KiB exhausted a broker's heap

**Found by** the independent tester of the clients. About 55 connections each sent a batch of 256 gets of a 98 kB document and downloaded slowly.
A broker with 1 GiB of heap exited with `OutOfMemoryError`.

**Cause.** Each request could hold 128 KiB without a reservation, and 16,384 batched requests could run on any heap, which allows 2 GiB. Testers had found
uncounted memory before, so this fix changes the rule and not one route.

**Fix.** The invariant: what a request holds beyond 4 KiB is counted in a quota that is a fixed part of the heap, and no collection gets over three
quarters of any quota (`SharedQuota`).

| Quota | Size | When it is exhausted |
|---|---|---|
| Requests of up to 128 KiB | A twelfth of the heap | The request uses the next quota. |
| Larger requests | A third, and the [overflow](../stalled-clients.md) | It waits, and stalled clients are disconnected. |
| Responses that have arrived while their request waits for a reservation | A twelfth | `overloaded` at once |
| Batched requests | One for each 128 KiB of heap | `overloaded` for that request, no longer for its whole batch |
| Other requests | One for each allowed connection | `overloaded`, after which the connection is idle and can be closed |

What the audit of the routes changed:

| Memory | Now |
|---|---|
| Facets | [Reserved](facet-responses-exhaust-broker.md), as are query terms, rank windows and hit ids |
| Scan pages; attributes while they are written | [Reserved; written without parsing](slow-scans-exhaust-broker.md) |
| The objects of documents, annotations and snippets | Counted beside their contents, so `fields: []` is not free |
| Collections, pins, status, metrics and every other `GET` | `RequestDispatcher` measures a response that reserved nothing, so a new route is counted by default. |
| The body of a batch | After the upload it counts for the collection that has most of its bytes. All batches had one share. |
| A failed request in a batch | Releases its memory and its stack trace at once |
| A merger's results for a broker that does not read | Replaced by `overloaded` beyond 16 MiB, the bound that readers already had |

**Options not taken.** Measuring every response by its JSON would need no estimates, but it encodes each page twice, and score terms are far larger as
JSON than on the heap. Reserving the largest possible reader response before each fetch would leave room for only a few hundred ordinary searches.

**Tests.** `StalledClientTest.unreadBatchesOfSmallResponsesExhaustNoHeap`, `MemoryBudgetTest`, `RequestDispatcherTest` and `MergerBacklogTest`.

**Cost.** A few more lock acquisitions for each request, and listings are encoded twice. Throughput was not measured.

**What remains.** Sizes are estimates. A fetch's response is counted when its request's thread receives it; until then only admission control bounds
it. The same holds for the partial results in a merger. The responses of mutations are not measured, because a refusal would deny their effect.
