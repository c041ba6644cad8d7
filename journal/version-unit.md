# A collection records the unit of its dates

**Problem.** `import` truncated a date to milliseconds, and a delete wins a tie, so a delete at `10:00:00` removed a row at `10:00:00.000456`.
`VersionTies` (239 lines) tried to infer whether stored versions had been truncated: from other rows, from a marker, and from a scan of the whole
collection. [Three fixes](bugs/import-older-delete-wins.md) still left rows of 0.4.0 exposed, and the scan stalled on slow links.

**Decision.** Never truncate. A collection has the setting `version_unit`. `import` creates collections with `microseconds`, and refuses digits beyond
the unit. In a collection with `milliseconds`, it refuses a dated delete at the stored version. Exports and `recover` carry the setting.

| Rejected by reasoning | Why |
|---|---|
| Microseconds everywhere, without a setting | Any old row imported again would replace a later row that is stored in milliseconds. |
| Inferring the unit from the size of stored versions | It is another guess, and integer versions have any size. |
| Nanoseconds | They exceed 2^53, so JavaScript clients would round the versions. |
| Microseconds as the default of `PUT` | Programs that create a collection, import dates and write milliseconds themselves would have their writes skipped. |
| Converting an export to another unit | It does not record which versions were dates. |

**Cost.** A program that writes millisecond versions into a collection that `import` has created with dates must pass `--version-unit milliseconds`.
In a collection with `milliseconds`, a source that marks a row as deleted and keeps its date cannot be imported unchanged.

**Later.** `import` now defaults to `milliseconds`, because [two defaults lost writes](bugs/n11-import-unit-skips-later-writes.md).

**Tests.** `VersionedImportTest`: all 300 shuffled trials must now succeed, where the earlier test allowed half of them to be refused. `ClientCommandsTest`.
