# S3 downloads resume, and a store's binding has the resolved endpoint

**Downloads.** The SDK does not retry a response's body, so a connection that closed at 90% restarted a segment at byte 0. `S3Download` requests the
rest with `Range` and `If-Match`, and checks `Content-Range` and `ETag`, because a server may ignore either header. It gives up when a response
delivers no byte, so it needs no attempt limit.

From 64 MiB, a download that is not paced uses up to four ranges, each written at its own offset in aligned 2 MiB steps. Its gain was not
measured: it depends on a limit for each connection, which a loopback server does not have.

| Rejected by reasoning | Why |
|---|---|
| A `HEAD` request for the size | It doubles the requests for small objects. The first `GET` has the size, and is aborted at the end of the first range. |
| Read-ahead of ranges into memory, with one writer | It needs tens of MiB of heap for each download. |

**Endpoint.** The binding recorded `AWS_ENDPOINT_URL`, but the SDK also reads `AWS_ENDPOINT_URL_S3`, system properties and profiles. Two servers
then both counted as AWS, and the check for a stale copy did not run. The binding now has the client's endpoint, or `AWS`. An empty endpoint
thus comes from 0.5.0: it matches as it did there, and the first indexer replaces it. Ignoring the other sources was rejected, because existing
deployments would then send their requests to AWS.

**Tests.** `S3DownloadTest`, `S3ConnectionTest`.
