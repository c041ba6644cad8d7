# `bulk-load --replace` reset weights and the analyzer

**Found by** the independent testers of release 0.6.0 (`bulk_replace_resets_field_weights`). Rankings changed and stemming was lost,
without a message.

**Cause.** That of [the changed version unit](bulk-replace-changes-version-unit.md).

**Fix.** The load keeps the partitions, the analyzer and its revision, the vector length, the weights, and text fields that no option
names.

**Cost.** A replacing load no longer removes a text field, moves to the latest analyzer revision or spreads over added partitions by
itself.

**Tests.** `ClientCommandsTest.replacingLoadKeepsEachSettingThatNoOptionNames`.
