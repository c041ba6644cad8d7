# An export's `version_unit` refused the rows of a later file

**Found by** the independent tester of imports, by reading. After an export of another `version_unit` without versioned rows, the same command refused each versioned row of a CSV file.

**Cause.** `SettingsBinder` kept the latest export's unit for all later rows.

**Fix.** It keeps the unit by file. **Cost.** None.

**Test.** `SettingsBinderTest`, which failed before.
