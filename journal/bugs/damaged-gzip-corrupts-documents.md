# A damaged gzip file was imported before its checksum failed

**Found by** the independent tester of the clients (`damaged_gzip_corrupts_documents`). One flipped bit stored texts that nobody wrote,
and their versions made the import of an intact copy skip them.

**Cause.** A member's CRC-32 follows its content, and rows were written as they were decompressed.

**Fix.** `import` decompresses each member once to verify it, and again to read it. A file is opened twice, and a pipe is copied to a
temporary file. A truncated member is withheld too, because a flipped bit can look like truncation. `bulk-load` publishes nothing after
a failure, so it keeps one pass.

**Cost.** Twice the decompression, and temporary space for a compressed pipe. A truncated file of one member imports no row.

**Tests.** `DamagedGzipTest.returnsOnlyTheRowsOfIntactMembers`.
