# A store outage kept an indexer's other roles from starting

Found by the independent tester of the operator's tools. The broker of a node with `--roles indexer,broker` did not answer.

**Cause.** The indexer started first, and waits for the store.

**Fix.** It starts last.

**Test.** `OperatorCommandsTest`.
