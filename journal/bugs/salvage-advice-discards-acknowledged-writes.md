# The steps that a refused salvage printed could discard writes

**Found by** the independent tester of the second fixes of repair (`salvage_advice_discards_acknowledged_writes`), in the unreleased fix of [N10](n10-salvage-forgets-versions.md).
A stopped reader returned with the lost objects between the salvage and the advised `replace`. The collection accepted writes again, and the switch discarded them.

**Cause.** The advice split one command into a check and a later action, and the action named no expected state.

**Fix.** The salvage under another name prints the switch with `if_unchanged_after_ts`, at the timestamp through which it has read the collection's writes. The refusal prints no request.
A salvage from a backup or with `--latest` discards later writes on purpose, as `--replace` does, so its request has no condition.

**Cost.** The switch can be refused without a change, and must then be repeated as the API's page says.

**Test.** `SalvageTest.copiesOnlyExactDocumentsAndReportsAllOthers` checks the printed request, and `PublicationsTest` the condition.
