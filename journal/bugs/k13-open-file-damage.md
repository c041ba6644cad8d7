# A reader served a file that was damaged while it was open

[Verifying once](../verify-once.md) has replaced this fix.

**Found by** the project's own records, as a stated limit of P2. The independent tester of the operator's tools reproduced it: after one bit
flipped in a cached text file, 38 of 150 searches returned the wrong text with status 200.

**Cause.** A file has one checksum. It was verified when the file was opened, and then by a scrub at 16 MiB/s.

**Fix.** The pass that verifies a file also computes a CRC-32C for each block: 4 KiB of text, or 1 KiB of the other files. They stay in native
memory, so the format is unchanged. `BlockVerifier` guards every read in one of two ways:

| Data | Read | Detects |
|---|---|---|
| Text, client vectors, attributes, ids, keys, timestamps, versions, and the vector that a patch copies | From a verified copy of the block; each thread caches 256 | All damage |
| Term dictionaries, postings, lengths, attribute indexes, and a search's vector codes and records | In place; the block is verified after the search has used it | All damage that lasts until the search ends |

`VerifiedRead` records the blocks that a search reads in place, and verifies them before the result or a failure leaves it. A batch of vector queries shares
one verification. What searches cache for each other (filter matches, prefix rows, counts, hidden rows, open fields and blocks) is stored only after it.
A mismatch refuses the query as `unavailable`, so that another replica answers, and the supervisor reloads the partition.

A block is also verified before its use, once in an *epoch* of at most 100 ms, to keep damaged offsets from the kernels that check no bounds.

A write to the file that a second write reverts within one search passes both verifications. So a search also compares the modification time
of each file after its use (`ModificationDetector`). A new time refuses that search, and those of the next 20 ms, because writes within one
tick of the kernel's clock share a time. It starts no reload: a `touch` of linked files would otherwise reload all replicas at once.
`searchIsRefusedIfAWriteToItsFileIsRevertedBeforeItEnds` tests it.

**What remains.** Bytes that change and change back within one search escape it if the modification time stays: faults of memory or of a disk,
writes through an already dirty mapping, and file systems with coarser times. For memory, no fix is possible. A verification and a use are separate
loads, so a bit that is wrong only for the use passes every verification, and a verified copy is in the same memory. `readDetectsAByteThatChangesBack`
is an expected failure. Damage within an epoch can reach those kernels, and so could crash or stall the reader before the verification.

**Failed attempt.** The first fix had only the epochs, so a block that changed just after its verification was used for up to 100 ms.

**Options.**
- Verified copies for everything: the search kernels read by address, so each query would copy all that it scans. Not built.
- The checksum is computed on a heap copy, because the JVM guards copies against a failed page fault, but not its CRC intrinsic.
- The first version matched a slice to its file by scope. The keyword index uses a view without a scope, so it stayed unverified. The seeded test
  found that.

**Test.** `OpenFileDamageTest` flips random bits of each open file, and expects 41 queries to be right or refused. It also passed with 1,000 flips a file.
`noQueryUsesABlockThatChangedAfterItsVerification` does so within one epoch.

**Cost.** Of the first fix, one run each on a shared machine, so the differences are rough.

| Measurement | 0.4.0 | With the fix |
|---|---|---|
| `bench partition`, 500,000 documents: keyword query, core-ms | 0.158 | 0.189 |
| The same: vector query | 0.247 | 0.307 |
| `PartitionBenchmark writes 300000 keyword,text`: insert, µs | 58.8 | 67.5 |
| The same: edit | 32.1 | 47.3 |
| The same: keyword query on the runs of the inserts | 287 | 751 |
| The same: keyword query on the runs of the edits | 193 | 233 |

Verification after use, in three runs each of `bench partition` with 500,000 documents and one thread, on a shared machine:

| Query, core-ms | Epochs only | Also after use |
|---|---|---|
| Keyword | 0.203, 0.222, 0.214 | 0.316, 0.184, 0.244 |
| Vector | 0.335, 0.303, 0.353 | 0.412, 0.426, 0.477 |

The modification times, in two runs each with 200,000 documents and one thread: a keyword query took 0.859 and 0.818 core-ms in place of 0.756 and 0.765,
and a vector query 0.654 and 0.630 in place of 0.637 and 0.652.

Checksums take native memory of 0.1% of the open text files and 0.4% of the others. Epoch numbers take up to another 0.4% of those.
