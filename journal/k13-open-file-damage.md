# A reader served a file that was damaged while it was open

**Found by** the project's own records, as a stated limit of P2. The independent tester of the operator's tools reproduced it: after one bit
flipped in a cached text file, 38 of 150 searches returned the wrong text with status 200.

**Cause.** A file has one checksum. It was verified when the file was opened, and then by a scrub at 16 MiB/s.

**Fix.** The pass that verifies a file also computes a CRC-32C for each block: 4 KiB of text, or 1 KiB of the other files. They stay in native
memory, so the format is unchanged. `BlockVerifier` guards every read in one of two ways:

| Data | Read | Detects |
|---|---|---|
| Text, client vectors, attributes, ids, keys, timestamps, versions, and the vector that a patch copies | From a verified copy of the block; each thread caches 256 | All damage |
| Term dictionaries, postings, lengths, attribute indexes, and a search's vector codes and records | In place, after the block was verified in the current *epoch* | Damage from before the block's verification |

A query starts a new epoch, unless the current one is younger than 4 µs, divided by the cores, for each KiB that it verified. That is
capped at 100 ms. A mismatch refuses the query as `unavailable`, so that another replica answers, and the supervisor reloads the partition.

**What remains.** A block of the second kind that changes after its verification is read unverified until the epoch ends: by the queries that
start within 100 ms, and by those that are running. Damage on the disk reaches a mapping only when a page is evicted and read again, so in practice
this takes a memory fault or a process that writes to the file. Such a read can also fill the filter cache or a segment's statistics. Those
are discarded with the segment when the next epoch or the scrub finds the damage, but not if the bytes have changed back by then.

**Options.**
- Verified copies for everything: the search kernels read by address, so each query would copy all that it scans. Not built.
- Checking a file's modification time: it sees only writes through the file system, not a bad disk. Not built.
- The checksum is computed on a heap copy, because the JVM guards copies against a failed page fault, but not its CRC intrinsic.
- The first version matched a slice to its file by scope. The keyword index uses a view without a scope, so it stayed unverified. The seeded test
  found that.

**Test.** `OpenFileDamageTest` flips random bits of each open file, and expects 41 queries to be right or refused. It also passed with 1,000 flips a file.

**Cost.** One run each on a shared machine, so the differences are rough.

| Measurement | 0.4.0 | With the fix |
|---|---|---|
| `bench partition`, 500,000 documents: keyword query, core-ms | 0.158 | 0.189 |
| The same: vector query | 0.247 | 0.307 |
| `PartitionBenchmark writes 300000 keyword,text`: insert, µs | 58.8 | 67.5 |
| The same: edit | 32.1 | 47.3 |
| The same: keyword query on the runs of the inserts | 287 | 751 |
| The same: keyword query on the runs of the edits | 193 | 233 |

Checksums take native memory of 0.1% of the open text files and 0.4% of the others. Epoch numbers take up to another 0.4% of those.
