# What is less strict than in 0.4.0

The independent tester of the broker's fixes read 14 tests and scenarios that lost lines, and the changes to `docs/guarantees.md`. These findings remain.

| Where | Difference |
|---|---|
| `pinned-cursors` | It sets `log_retention=2m`, so its disk gates do not measure the default. With the default [copy hold](slow-store-copy.md), `disk_falls_back` fails. |
| `LimitsTest` | Up to 8 of 16 large Han writes may get `overloaded` after 15 s, and must commit when repeated; before, all had to commit at once. Batches have longer timeouts. |
| `UpgradeTest` | Sorted cursors of earlier releases must [expire](k29-cursors-of-earlier-releases.md); before, they had to continue. |
| `DamagedStoreTest` | No merge races with the damage any more. |
| P5 | Its limit now has the conditions that `docs/search.md` stated. |
| P8 | The limit for small machines was removed after a run without TLS and S3, which the original measurement had. |
| P9 | The copy hold shortens the time that indexers have for an erasure. |
| P11 | Its limit no longer names the size of a large response. |
| The goal for single faults | It is described as not met near capacity. |

The tester of the import fixes added two: `pinned-cursors` ignores retryable errors while it follows the feed, and `FencedWriterTest` no longer checks that a slow lease search is interrupted.
