# A failed export was imported as an empty collection

**Found by** the independent tester of the clients. `export -` was stopped at its third page and had written no byte. `import`
of that output created the collection and exited with 0.

**Cause.** The exporter held its header in the queue of pages being encoded, and the importer accepted an empty input.

**Fix.** The header is written before the first scan, and `import` refuses an input that is empty or blank. The first change
alone is not enough: an export can fail before it knows its header, as with a wrong collection name.

**Test.** `InputFormatsTest.refusesTheEmptyOutputOfAFailedExport`.

**Cost.** A producer with no rows must write `[]` or a CSV header.
