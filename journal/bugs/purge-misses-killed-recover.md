# A purge missed the hidden collection of a killed `recover`

**Found by** the independent tester of the leads (`purge_misses_killed_recover`). The purge started while that collection's lease ran, and exited with 0 while its partition had the document.

**Cause.** A purge awaited only the copies of a reindex.

**Fix.** It awaits every hidden collection of its name, and starts again with that collection's partitions when it is dropped or published, now also by a bulk load.

**Cost.** A purge lasts as long as a running `bulk-load`, `recover` or `import --replace` of its collection. The blocker says so.

**Test.** `ErasuresTest.purgeStartsAgainWhenAHiddenCollectionOfItsNameIsDropped`.
