# Garbage collection missed objects and interrupted uploads

**Found by** the developers, as stated limits of [the S3 client](../s3-client.md).

| Symptom | Cause | Fix |
|---|---|---|
| 10,000 undeletable objects kept all later ones in the store. | The controller always listed the oldest 10,000 keys. | The page starts at a pseudorandom key that changes with time. A cursor would need state in the indexer. |
| An upload that a crash interrupted kept its parts, on MinIO of August 2023 or without `s3:ListBucketMultipartUploads`. | Only the server's listing could find it. | Before its first part, an upload stores its id in an object, which an ordinary listing finds. |
| Without that permission, `erased_through_ts` advanced all the same. | Only a purge waited for the failing step. | Scheduled erasures wait too. Their other steps still run. |

Earlier releases wrote no such object, so the server's listing is still required.

**Tests.** `ObjectLedgerTest`; `S3FaultTest.anotherProcessAbortsAnUpload*`, against a mock of that MinIO's reply;
`ErasuresTest.aScheduledErasureIsIncompleteWhileUploadsCannotBeAborted`.

**Cost.** Two small requests for each upload of over 64 MiB. Without the permission, `TidemarkErasureOverdue` fires.

## Open: unlisted uploads of earlier releases

MinIO of January 2025 is affected too. After a restart it listed an upload only for its exact key, and not for the bucket or a shorter prefix.

No client can find all such uploads. An abort needs the key and the upload id. Only the memory of the ended process had the id, and the key's sequence
number. Failed tasks use numbers without any record, so nothing bounds a search of the keys. After any finite series of requests, a store with an
upload at an untried key has answered exactly as one without it. MinIO deletes such uploads itself: with `stale_uploads_expiry` at 2 s, this one was gone.

`S3FaultTest.anotherProcessAbortsAnUnlistedUploadOfAnEarlierRelease` is expected to fail.
