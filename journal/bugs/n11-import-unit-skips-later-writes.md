# `import` and the API had different default version units

**Found by** the independent testers of release 0.6.0 (`n11_import_unit_skips_later_writes`). After an import of dates, a program's
later writes in milliseconds were acknowledged and skipped.

**Cause.** `import` and `bulk-load` created collections with `microseconds`, and `PUT` with `milliseconds`.

**Fix.** The default is `milliseconds` everywhere. A date with finer digits is still refused, with the advice `--version-unit
microseconds`. I rejected requiring the option for every dated import, which would stop all of them, and choosing the unit from the
first row, which is again two defaults.

**Cost.** Whoever relied on the old default for a new collection must pass `--version-unit microseconds`. Existing collections keep
their unit.

**Tests.** `ClientCommandsTest.importAndBulkLoadDefaultToTheVersionUnitOfTheApi`.
