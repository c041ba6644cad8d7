# A versioned import wrote rows before it advised `--version-unit`

**Found by** the independent tester of the commands (`version_unit_advice_follows_writes`). A date with microseconds stopped the import after it had
created the collection with `milliseconds`, so the advised command was refused too.

**Cause.** The first pass only parsed the rows. The checks against the collection's settings ran in the second.

**Fix.** The first pass binds each row to the existing settings, or to those that the import would create, and creates nothing.
That also covers the advice about text fields and vector dimensions. A pipe has [that pass too](import-advice-keeps-misread-rows.md).
A delete's tie with a stored document is still found only while writing.

**Cost.** Up to two more reads of the collection's settings.

**Test.** `CommandOutcomeTest.versionedImportNeitherCreatesNorWritesBeforeAdvisingAVersionUnit`.
