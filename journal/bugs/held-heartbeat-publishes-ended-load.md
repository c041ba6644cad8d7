# A killed `bulk-load --replace` was published after its repetition

**Found by** the independent tester of the clients (`held_heartbeat_publishes_ended_load`). A paused broker held the heartbeat that publishes a load. The user killed
the command and repeated it. When the broker resumed, the first load replaced the second, and its acknowledged writes.

**Cause.** The heartbeat named neither a deadline nor the collection that it expected to replace.

**Fix.** A load fails if another collection has taken its name since it began; see [the identity](../collection-identity.md). The publishing heartbeat also has a deadline,
10 s after the previous one. The controller ignores a late one, and a live worker simply reports again. A worker that fails in the last phase now says that the load has
published, or may have. The repetition of a finished load, or of a `replace` with a hidden source, is also recognized after a reindex.

**Cost.** Of two overlapping loads with `--replace`, the one that ends later fails. So does a load whose name a program creates meanwhile.

**Tests.** `BulkLoadsTest.loadReplacesNoCollectionThatTookItsNameLater` and `delayedHeartbeatPublishesNothingUntilItsWorkerRepeatsIt`,
`RecoveryPublicationTest.loadThatLosesItsBrokerAtThePublicationSaysThatTheOutcomeIsUnknown`, `CollectionReplacementTest.publicationOfAHiddenCollectionIsRepeatableAfterAReindex`.
