# `export` of release 0.5.0 writes empty texts

**Found by** the independent tester of the clients (`previous_release_exports_empty_texts`). For a collection with text fields, the old
command writes `"text": ""` for every document, and exits with 0.

**Cause.** Its client ignores `texts`, and reads an absent `text` as empty. Only the broker can still be changed.

**Attempts.** I recorded all six requests of `export` from the releases 0.5.0 and 0.6.0. Their paths, headers and bodies are identical,
and neither client names its release. Whatever the broker does to one, it does to the other:

| Change in the broker | Result |
|---|---|
| Refuse a scan of text fields unless the client declares that it reads `texts` | It stops every correct export and scan of 0.6.0, the release that introduced text fields. |
| Add a joined `text` beside `texts` | With the 0.6.0 client, `StoredDocument.toDocument` then throws "has both text and texts" (tried). The old export would still lose the fields and their weights silently. |
| Send a value that only the old client fails to parse | The 0.6.0 records of collections, pins and scans have every field of the old ones, with the same types. |

So no response fails the old command and keeps that of 0.6.0 working.

**Fix, as far as one exists.** The `export` of 0.6.0 ignores a `text` beside `texts`; only `toDocument` rejects it. The broker therefore adds the joined texts to a scan whose body is,
byte for byte, that of those two commands. The old export then has every word, as one text. The Java client now writes a scan's fields in another order, so it never matches.

The `import` of 0.5.0 wrote milliseconds into a collection of microseconds (a tester's lead). Its first write, an empty one without a deadline, differs from that of every later
release, and such a collection now refuses exactly that body. `LegacyCommands` has both patterns.

**What remains.**

- The old export has no field names, weights or `version_unit`, because its format has none.
- The `import` of 0.4.0 and earlier has no such first write.
- A Java feed consumer of 0.5.0 ignores `texts` and `if_commit_ts`. Its first request is that of 0.6.0, whose records accept every value that the old ones accept, so the argument above holds for it.

**Cost.** The export of 0.6.0 downloads text fields twice. A Java program of 0.6.0 that scans text fields with a `snapshot_ts`, a `limit` of 5000 and a `timeout_ms` of 30000 gets an
exception from `toDocument`, until it changes one of them or its client.

**Tests.** `ClientCommandsTest.exportOfRelease050GetsTheJoinedTexts` and `LegacyCommandsTest` failed without the fix.
`LegacyCommandsTest.feedOfRelease050GetsNoConditionThatItIgnores` is expected to fail.
