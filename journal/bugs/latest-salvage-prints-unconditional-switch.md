# With `--latest`, the switch that a salvage printed discarded acknowledged writes

**Found by** the independent tester of the operator's tools (`latest_salvage_prints_unconditional_switch`). The lost segment was repaired between the salvage and the switch, a writer's repeated request succeeded, and the printed
request then replaced the collection.

**Cause.** The condition's timestamp came from the change feed, which a salvage does not read with `--latest` or `--snapshot-ts`, or from a backup.

**Fix.** If the cluster has a collection of that name, such a salvage prints the condition with the start of its run. `--salvage --latest --replace` publishes under a condition too: its timestamp precedes the
[check that the segments are still lost](salvage-replaces-repaired-collection.md), and a collection accepts no write before its repair.

**Cost.** The switch to a salvage of a backup is refused if the live collection has taken a write since the run began.

**Test.** `SalvageTest.aSalvageDoesNotReplaceACollectionThatIsRepairedMeanwhile`. The condition of `--latest --replace` has none.
