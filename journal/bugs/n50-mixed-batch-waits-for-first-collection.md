# A mixed batch waited for its first collection's memory

`n50_mixed_batch_waits_for_first_collection` and `mixed_batch_uploads_refuse_scan`. **Found by** the independent testers of the limits and of the broker.

**Symptom.** With 448 MiB of heap, a slow upload for one collection got a whole batch refused that started with that collection and then searched another.
Conversely, slow batches that only started with a collection left it too little memory for one scan.

**Cause.** A batch's collections are unknown until it has arrived, so all of it [counted towards the first one](batch-uploads-share-one-quota.md), at the client's speed.

**Fix.** An upload takes memory only if it need not wait, and if the uploads of its first collection stay within an eighth of the request memory. Otherwise `BatchReader` writes it to an unnamed file,
and each request reserves and reads its own body, in its own collection's share. That wait follows the check that the client is still connected, so it counts towards a write's timeout, as a pause does.
Otherwise a write without `commit_deadline_ts` could have started seconds after its client had given up.

**Rejected.** Reserving each line as it arrives needs no disk. But a line's length is unknown beforehand, and a request that waits for memory would keep the later ones unread.

**Cost.** Documents reach a broker's disk, [encrypted](purge-misses-spooled-response.md), in files that end with their request. With 448 MiB of heap that applies to batches of over 4.6 MiB. A disk that fails during an upload gets the batch `overloaded`.

**Limits.** Without room for a file, the earlier rule applies: if the disk has under 1 GiB above its minimum, or the first collection's files have 768 MiB. The connection limit still counts a batch towards its first collection.

**Tests.** `BatchUploadTest` and `SpooledWriteTest`. The expected failure waited until uploads lacked memory, which they no longer do; it now waits 500 ms, and
`onlyTheRequestsOfAFullCollectionAreRefused` fills the share without any timing.
