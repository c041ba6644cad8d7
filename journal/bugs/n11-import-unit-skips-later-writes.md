# `import` and the API had different default version units

**Found by** the independent testers of release 0.6.0 (`n11_import_unit_skips_later_writes`). After an import of dates, a program's
later writes in milliseconds were acknowledged and skipped.

**Cause.** `import` and `bulk-load` created collections with `microseconds`, and `PUT` with `milliseconds`.

**Fix.** The default is `milliseconds` everywhere. A date with finer digits is still refused, with the advice `--version-unit
microseconds`. I rejected requiring the option for every dated import, which would stop all of them, and choosing the unit from the
first row, which is again two defaults.

**Cost.** Whoever relied on the old default for a new collection must pass `--version-unit microseconds`. Existing collections keep
their unit. With the default, a dated delete whose date equals the stored document's version is now refused in every new collection,
as it was in those of `milliseconds`. So a soft delete that carries the row's last `updated_at` stops the import, and each repetition,
unless the collection has `--version-unit microseconds`. The reason for that refusal, dates that 0.5.0 truncated, cannot apply to a new collection.

**Tests.** `ClientCommandsTest.importAndBulkLoadDefaultToTheVersionUnitOfTheApi`.
