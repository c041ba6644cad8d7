# An export with colliding attribute names could not be restored

**Found by** the independent tester of the clients. `import` called an export damaged after about 300 of 1,024 attribute names
with one hash.

**Cause.** Jackson keeps names in a table that its parsers share, and throws at a long collision chain. The Java client's
responses and NDJSON rows were parsed in the same way.

**Fix.** `Json.MAPPER`, from which the row parser now derives, keeps no such table. `Map.copyOf` and `Set.copyOf`, which probe
linearly, no longer hold users' ids or names, and the hash by which an import counts ids has a random key.

**Test.** `readsAttributeNamesWithEqualHashes` in `InputFormatsTest` and in `RequestValuesTest`.

**Cost.** The Java client allocates each field name that it parses. A page of ten hits took 34 to 35 µs of CPU against 30 µs,
in one run of each build on a loaded machine.
