# The runbook for a new embedding model revived deleted documents

**Found by** the independent tester of the runbooks (`embedding_runbook_revives_deletes`). `tidemark delete --filter` ran while the feed was copied to the new collection. After the switch, the documents were back.

**Cause.** The runbook said to write everything from the feed. Those deletes have an `if_commit_ts`, which never holds in the copy, and a failed condition is no error.

**Fix.** The runbook and `feeds.md` now have the step that resolves a condition: a `get` at the request's `commit_ts`. The product is unchanged. Conditions are evaluated when the log is applied, so
the feed cannot report their outcome without a read, and a write cannot know that its condition came from another collection.

**Cost.** One `get` for each request with conditions, and the pin stays until the switch.

**Test.** None in the project. The tester's script, with the new step and a condition that fails, passes.
