# A patch copied a damaged row into a new segment

**Found by** the project's own records, and reproduced by the independent tester of the operator's tools. A bit flipped in an indexer's open text file,
the document was patched, and the wrong text reached the object store under a valid checksum.

**Cause.** A flush verified its older segments' files only up to 8 MiB, because it reads few of their rows.

**Fix.** Everything that a flush reads from an older segment (keys, versions, text, attributes and the vector) comes from
[verified copies of blocks](k13-open-file-damage.md), whatever the file's size. The flush fails, and a retry downloads the file again.

**Test.** `OpenFileDamageTest.flushOfAPatchRefusesADamagedRow`. **Cost.** See the main entry. A flush no longer reads the small files whole.
