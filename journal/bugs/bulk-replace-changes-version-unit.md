# `bulk-load --replace` changed the version unit

**Found by** the independent testers of release 0.6.0 (`bulk_replace_changes_version_unit`). The loaded versions were 1,000 times as
large, so later upserts and deletes were skipped.

**Cause.** The load never read the collection that it replaced.

**Fix.** `ReplacedSettings` supplies each setting that no option names, and the command prints those that change. An export's header
does not override the unit: its versioned rows are refused without `--version-unit`. The settings come from the listing, which needs no
reader, so a damaged collection can still be replaced.

**Cost.** One listing of the collections. The settings are read just before the load starts, not in the same command, so a replacement
between the two requests goes unnoticed.

**Tests.** `ClientCommandsTest.replacingLoadKeepsEachSettingThatNoOptionNames`.
