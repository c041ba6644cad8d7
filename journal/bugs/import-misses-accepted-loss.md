# An import succeeded although an accepted loss had removed its rows

**Found by** the independent tester of the clients, in two forms. Both imports exited with 0.

| Script | Cause | Fix | Test |
|---|---|---|---|
| `busy_import_misses_accepted_loss` | The import checked for a loss only after a pause of 1 s between commits, and after its last commit. An accepted loss pauses no write. | It also checks its first commit, at its end and when it resumes. The checkpoint has `first_commit_ts`. | `ImportOutageTest` |
| `resumed_import_misses_accepted_loss` | The broker looked for a loss after it had read the log. A truncated range failed first, with the message for the end of the retention. | It also looks before the read. | `DamagedStoreTest` |

**Cost.** One more request at each of those points. A steadily writing import reports the loss only at its end. Any loss that is accepted in the collection after the
first commit fails the import, even one of other rows. A checkpoint of an older release still resumes unchecked.
