# One identity for a collection, and conditions that name it

## Problem

Commands read a collection, and later changed whatever had its name. Those that did compare used `created_ts`. A reindex changed that
although it keeps every document, and two collections that are created in one cut share it.

## Decision

**A change names the state that it expects, and the entry that applies it tests that.** `identity_ts` is when the collection took its name.
A reindex passes it on. It never returns to an earlier value, so a command that sees the same value before and after a read knows what it has read.

| Change | What it names | Where that is tested |
|---|---|---|
| A record of a reindex's catch-up | Its step's fence, which is now unique | The cut that sequences it |
| `recover --replace` | The `identity_ts` that it saw at its start | `Publications` |
| A salvage | Also the end of the feed that it has read | `Publications` |
| `bulk-load --replace` | The start of the load | `BulkLoads` |
| A write of `import` | `identity_ts` | The broker binds it to an id, and the record is void once that id has lost the name |
| A patch of `import`, a delete of `delete` | The document's `commit_ts` | The readers and indexers |

`purge` needed nothing, because its entry resolves the name. An export reads one snapshot, and only had to tell a reindex from a drop.

| Option | Why not |
|---|---|
| Only keep `created_ts` across a reindex | It is not unique, and a collection can lose a name and take it again. It is kept all the same, so that programs which follow the advice of release 0.6.0 are right. |
| The id of the first collection of a chain of reindexes | Another cluster assigns the same ids, so an import's checkpoint would match there. It also survives a rename. |
| A random id | Existing collections have none, and old entries must replay unchanged. |

A collection that release 0.6.0 reindexed keeps the timestamps that it has shown since.

## Simulation

`ControllerSimulationTest.publicationsLoseNoWriteUnderRandomFaults` runs writers, duplicated reindex steps, salvages, recoveries and drops of one name against a model
of the documents. The controller is the real one; the brokers' steps are simplified. I removed each check in turn:

| Removed | First failing seed of 500 | Invariant |
|---|---|---|
| One fence in each cut | 208 | `ReindexKeepsWrites` |
| A reindex passes the identity on | 0 | `ReindexKeepsIdentity` |
| `if_identity_ts` | 6 | `RecoveryDropsOnlyWhatItSaw` |
| `if_unchanged_after_ts` | 0 | `SalvageKeepsWrites` |

## Leads of the tester of `reindex`

| Lead | Result |
|---|---|
| A fenced step does not end | [Fixed](bugs/reindex-repeats-large-round.md) |
| The feed of a copy fails | Reproduced as an internal error, and fixed: it did not remove the prefix of a copied row. `ReindexStepTest.feedOfTheCopyShowsItsRows` |
| The advice after `commit_unknown`, the source of `replace`, and the restart of `delete` | Fixed; each has its file in `bugs/` |
| The loser of two reindexes prints the feed's advice | Unchanged. It fails, and publishes nothing. |
