# Two dates in one millisecond had one version

**Found by** the independent tester of the clients. With `--version-column` on PostgreSQL timestamps, a row at `.123900` lost to
one at `.123100`, and an id that was deleted and inserted again stayed deleted. The status was 0.

**Cause.** A date becomes a version in milliseconds, and an upsert at the recorded version does not apply.

**Fix.** A row keeps its finer digits beside its version, and they order the rows of a batch. The cluster does not store them,
so `VersionTies` handles a row with such digits that meets its own millisecond there. It compares a skipped upsert with the
stored content, and reads before a delete, which would apply at an equal version. If the effect is not stored and no row of this
import is known to be later, the row is not applied, the others are, and the import fails with its line. The checkpoint does not
pass that row. A row whose content is stored counts as the row that stored it.

**Test.** `VersionedImportTest`. `importsLeaveTheLatestRowUnlessOneFails` splits shuffled changes into random imports and
batches.

**Cost.** All of it falls on dates with more than three fraction digits. Skipped rows are read back whole. An upsert that is
skipped for a deleted id costs one scan at the end, since only a scan shows the versions of deletes. Two harmless cases look the
same as a conflict and fail too: a repeated row whose document was patched since, and a delete that carries the date of an
upsert from an earlier import.

| Rejected option | Why |
|---|---|
| Versions in microseconds | Any new row, however old its date, would beat every version that 0.4.0 or an application stored in milliseconds. |
| Refusing every date with finer digits | PostgreSQL writes nearly all dates so, and they are rarely tied. |
| Writing the later row without a version | It would overwrite a higher version from a concurrent writer. |
