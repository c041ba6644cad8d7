# `--encoding` also decoded an export

**Found by** the independent tester of the clients, by reading. `import --encoding windows-1252 a.csv export.ndjson` stored the export's `Müller` as `MÃ¼ller`.

**Cause.** The option applied to every file, but an export is always UTF-8.

**Fix.** An export is refused with another encoding, as it is with column options. **Cost.** It needs a command of its own.

**Test.** `InputFormatsTest.refusesAnotherEncodingForAnExport`, which failed before.
