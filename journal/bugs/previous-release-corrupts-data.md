# The previous release opened a newer directory, and deleted documents

**Found by** the independent tester of the runbooks (`previous_release_corrupts_data`). Release 0.5.0 ran on a directory of 0.6.0 for
15 s, and flushed 100 void conditional deletes as real ones.

**Cause.** Release 0.6.0 changed the meaning of log records and controller entries, and raised none of the format versions.

**Fix.** A node, `dev` and `cluster up` create `tidemark-format-2.lock` and sync the directory before they open anything else. Every
earlier release refuses a lock file that it does not know. They still lock the file of format 1 first: renaming it would have let an
earlier release that is running and this one share a directory. Controller entries and snapshots have version 3, which stops an
earlier controller even if someone deletes the lock files.

**Cost.** One mistaken start of this release ends the way back to an earlier one, which was never supported.

**Tests.** `DataDirectoryTest`, `SchemaVersionTest`.
