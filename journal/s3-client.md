# The S3 client

## Garbage collection that deleted nothing

Every deletion and listing first listed the bucket's multipart uploads, so one missing permission stopped all of it. MinIO before 2025
refused each batch deletion for its missing `Content-MD5`. All steps shared one `try`, and only the indexer's log had the error.

Aborting uploads is now a step of its own, and a store remembers the ids of its own failed uploads, so only a crash needs the listing.
Each step's error travels in the heartbeat until the step succeeds. Behind a proxy that denied the listing, a cluster on MinIO of August 2023
deleted 128 files in 35 s, and its status named the failing step. The controller listed only the oldest 10,000 released
keys, so that many undeletable ones hid the rest, until [a later fix](bugs/k36-garbage-collection-misses-objects.md).

## Stalled uploads

A socket timeout covers reads only. An upload to a server that has stopped reading blocks in a write for ever.

| Option | Result |
|---|---|
| The SDK's timeout for each attempt | Needs a minimum rate. At 256 KiB/s, a stalled 64 MiB part would take over 4 minutes to fail, and a slower link would never finish one. |
| The asynchronous Netty client | Has a write timeout, but adds event loops to a store whose callers all block. |
| A timer that aborts a request whose body is not read | Chosen, on the SDK's default Apache client. With a 2.5 s timeout, an upload that the server read for over 6 s succeeded. |

## Credentials

The SDK's default chain ends at the instance metadata service, so a node without keys would contact an address that nobody configured.
Each source is therefore selected by its own variable, and each credential service needs its address set. That costs one more variable on
EKS, ECS and EC2.
