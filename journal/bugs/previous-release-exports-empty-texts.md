# `export` of release 0.5.0 writes empty texts (open)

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

So no response fails the old command and keeps programs of 0.6.0 working. Commands and feed consumers must be upgraded before a
collection uses text fields.

**Test.** `ClientCommandsTest.exportOfRelease050GetsATextOrAnError`, which is expected to fail.
