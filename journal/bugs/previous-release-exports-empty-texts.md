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

**A fix that was built and removed.** The `export` of 0.6.0 ignores a `text` beside `texts`; only `toDocument` rejects it. Commit `54245745` therefore added the joined texts to a scan whose
body was, byte for byte, that of those two commands. It also refused the exact first write of the `import` of 0.5.0 for a collection of microseconds. The script passed.

It was removed in review. The old export still lost the field names, weights and `version_unit` with exit status 0. A correct Java program of 0.6.0 with the same scan
options now failed. And the answer to a request depended on the order of its JSON fields.

**What remains.** Commands and clients of 0.5.0 and earlier misread the features that 0.6.0 added: text fields, `version_unit`, and `if_commit_ts` in the feed.
Their requests are those of correct programs, so no broker can refuse them. The changelog says to upgrade them first.

**Tests.** `ClientCommandsTest.exportOfRelease050GetsATextOrAnError` and `LegacyCommandsTest` are expected to fail.
