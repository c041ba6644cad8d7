# What is less strict than in 0.4.0

The independent testers of the broker's and the import's fixes read the tests and scenarios that lost lines, and the changes to `docs/guarantees.md`. These findings remain.

| Where | Difference |
|---|---|
| `pinned-cursors` | It sets `log_retention=2m`, so its disk gates do not measure the default. With the default [copy hold](bugs/slow-store-copy.md), `disk_falls_back` fails: the gate needs replaced segments deleted within 100 s, and the promised restore needs them for a copy of 8 minutes. |
| `LimitsTest` | Batches have longer timeouts. That all 16 large Han writes commit is [required again](bugs/k49-concurrent-large-writes.md). |
| `UpgradeTest` | Sorted cursors of earlier releases must [expire](bugs/k29-cursors-of-earlier-releases.md); before, they had to continue. |
| `HighlighterTest` | Its 20 ms limit for a deadline applies to the fastest of five runs. The unfixed code took 235 to 551 ms. |
| The product under P9 | The copy hold shortens the time that indexers have for an erasure. P9 has no such limit. |

These were restored.

| Where | What had changed | Now |
|---|---|---|
| `DamagedStoreTest` | No merge raced with the damage. | `rebuildsIndexFilesThatAreLostWhileAMergeIsPending` deletes all index files just after a write that causes a merge. |
| P5, P9, P11 | Their limits had gained conditions, or lost a size. | The wording of 0.4.0, without P11's limit for Han text, which K49 removed |
| P8 | The limit for small machines was removed after a run without TLS and S3. | It is back, and was not measured again. |
| The goal for single faults | It was described as not met near capacity. | It has no condition, and links to the known issues. |
| `pinned-cursors` | It ignored retryable errors of the feed. | A refused read fails it. |
| `FencedWriterTest` | It did not check that a slow lease search is interrupted. | It does. |

## Since 0.5.0

| Where | Difference |
|---|---|
| `MergePolicyTest` | From 4M rows, a partition may have 18 segments instead of 9. That is the price of [fewer rewrites](cost-of-a-change.md); its cost to queries is unmeasured. |
| `ReadQueueTest` | A write above the limit of a collection with too many reads is refused at once; before, it waited first. |
| `FairCallQueueTest`, `ExecutorDelayTest`, `CallSplitterTest` | The tests of delay reports and of the split by partition went with that code. |
| `ControllerClusterTest` | It waits until all members have joined before it stops one. It had timed out once. In 76 repetitions of the stop, 18 of 32 found no leader in 10 s if a member had not joined yet, and 0 of 44 otherwise. I first suspected the new leadership notification. |
| `OpenFileDamageTest` | Damage must be found when a block is read again after its eviction, and a resident block must give the right answer. The tests of modification times went with that code. |
| `RepairModelTest` | It restores the lost objects, because `accept-loss` is gone. |

A second reader found these weaker, and they were restored.

| Where | What had changed | Now |
|---|---|---|
| `DecodeKernelsTest`, `TileKernelsTest` | Narrower ranges, fewer trials and no exact group mask | As before |
| `ClientConnectionTest` | One response more than there are cores | Four for each core. Every chunk waits for the event loop, so no explicit yield remains to be tested alone. |
| `StoreRepairTest` | No damage to a resident input | The merge's output must equal that of the intact input. |
| `ReverseLookupTest` | Deleted with the resolver that Helidon needed | It counts the reverse lookups of a real HTTPS request. |
| `BatchUploadTest` | 1,000 connections instead of 100 | 100 |
