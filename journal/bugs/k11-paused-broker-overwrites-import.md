# A paused broker overwrote the rows of a resumed import

**Found by** the author of checkpoints, as a stated limit. The independent tester of faults showed it: 200 of 600 documents
returned to an older row after the resumed import had succeeded.

**Cause.** A write had only `timeout_ms`, which starts when the broker reads it. The resumed import's wait on the local clock
bounded nothing.

**Fix.** A write can carry `commit_deadline_ts`. It is stored in the record, and the writer and every consumer void the record
above it. `FencedWriter` sets it 10 s above a timestamp that the cluster has already returned. A resumed import reads a fresh
timestamp, which is at or above all of those, and waits until the cluster is 10 s past it. An import also fails if its collection
was dropped and created again meanwhile, which used to end with success.

| Rejected by reasoning | Why |
|---|---|
| Lower the deadline of the whole batch | One client's short deadline would void the records of others. |
| Check the deadline in the broker only | The broker can be paused after the check. |
| Store the highest deadline in the checkpoint | It would shorten the wait, but each write would depend on a saved checkpoint. |

**Cost.** A resume after a kill or a failed write always waits 10 s, however long ago that was. After 10 s without a commit, an
import needs a keyword reader to learn the time.

**Tests.** `InterruptedImportTest`, `FencedWriterTest`, `RemoteLogClientTest.recordCommitsByItsOwnDeadlineOrNever`.
