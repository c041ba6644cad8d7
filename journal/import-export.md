# Import, export and resuming

Times are single runs on a shared 32-core AMD EPYC machine with a load average of 28 to 65, so differences under a factor of 1.5
mean little. The cluster had 4 partitions and one replica. The documents have 50 words and three attributes: 404 MB for 1M.

## Export speed

A broker returns a scan page of 5,000 documents (2.1 MB) in 25 ms, so one serial scan of 1M documents takes at least 5 s. The
Java client, which also parses the pages, took 8.1 s.

| Variant | Plain | gzip | CPU for gzip |
|---|---:|---:|---:|
| One thread fetches, encodes and compresses | 18.2 s | 42.8 s | 27.7 s |
| Other threads encode and compress each page, 4 pages in flight | 9.4 s | 10.4 s | 26.4 s |

Each page is its own gzip member, which standard tools read as one stream. Both variants are now bound by the serial scan. A
lower compression level would save only CPU, and was not tried.

## The order of a scan decides the speed of a restore

The first restore of 1M documents took 503 s, against 18 s for the same documents in their original order. The scan returned one
partition after another, and ids hash to the same partitions in the new collection, so every batch went to one partition. The
broker took that for a flood and paced it.

| Change, each added to the last | Restore |
|---|---:|
| None | 503 s |
| The broker paces floods only while it serves queries | 35 s |
| The scan merges groups of 8 partitions by id | 12 s |

The second change also removes the cause under query load, though that case was not timed. With more than 8 partitions, a
restore still loads 8 at a time.

## The file format

An export is NDJSON with a header and a trailer. Plain NDJSON would have been simpler, but `import` already treats a top-level
`version` or `vector` as an attribute, and existing files must keep that meaning. The header selects a reader without column
mapping, which binds numbers directly to float32; the general reader's `BigDecimal` has no negative zero. The trailer exposes a
truncation at a line or gzip member boundary.

Patches can grow a document beyond the limits of one upsert, so `import` sends the rest of such a document as patches. The
alternative, a higher limit for restores, would have needed a second kind of write request.

## Resuming

| Option | Why not |
|---|---|
| A byte offset | It does not work for gzip, standard input or a CSV header. |
| File size and modification time as the identity | Fixing a bad row, the most common reason to resume, changes both. |
| **A row count, and a hash of the mapped rows before it** | Chosen. Resuming parses the committed rows again. |

The saved position is the first row of the oldest uncommitted batch. A killed import may still have writes in flight, and one
that commits late would overwrite a newer row of its id. The checkpoint therefore holds the time at which they all expire, and
the next run waits for it. The write timeout went from 30 s to 10 s to shorten that wait. A broker that is paused with an unread
request can defeat this, as it can any retry; only versions prevent that. Commit deadlines
[later closed this gap](bugs/k11-paused-broker-overwrites-import.md).

An import of 1M documents was killed with SIGKILL and resumed from standard input. Its export equalled the original's.
