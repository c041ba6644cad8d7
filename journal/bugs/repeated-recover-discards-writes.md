# A repeated `recover --replace` discarded acknowledged writes

**Found by** the independent tester of backups (`repeated_recover_discards_writes`). The repetition of a killed run restored a collection that the first run had
published, and that had taken writes since.

**Cause.** Only a run without `--replace` compared the collection's `origin`.

**Fix.** Every run skips the collections that have its origin, and a salvage also those that were recovered whole from its snapshot. That check alone leaves a window, in which a delayed run replaces the result of its repetition, so each
publication also names the [identity](../collection-identity.md) that the check saw. The check reads the listing, because a `GET` fails for a damaged collection.

**Cost.** To restore one snapshot a second time, drop the collection first, or use `--as` and `replace`.

**Tests.** `RecoveryPublicationTest.repeatedRunSkipsWhatItHasPublished` and `delayedRunDoesNotReplaceTheResultOfItsRepetition`.
