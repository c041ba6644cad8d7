# Verifying a block once

**Problem.** [Release 0.5.0](bugs/k13-open-file-damage.md) searched file mappings, and checksummed each block before and after its use. In an early profile
of `whole-corpus` at 500 queries/s, that took 5.0 of 11.9 core-ms a query. A write that was reverted within a search still needed a test of modification times.

**Decision.** Searches read only anonymous memory. A file reserves an address range (`ResidentFile`). At a block's first use, a positional read copies
it to a buffer, and only a verified block is copied into the range. Stored text is read and verified on each use, and not kept. RAM is trusted, as the
heap always was, so the docs require ECC. The scrub also verifies the resident blocks.

| Option | Outcome |
|---|---|
| Verify at open, and search the mapping; or trust modification times | Silent damage gives wrong answers until the next scrub. |
| Load whole files | An early experiment reached the rate without checksums, but an index above RAM ends the process. |
| Load blocks within a budget | Chosen. |

## Eviction

A released page reads as zeros, so a mistake here is a wrong answer.

- The first plan was one protected period for each batch, write and merge. That trusts every caller, and one long merge or exact scan would stop all eviction.
- So a read that **copies** protects itself, like a seqlock: it tests the block's bit, copies, and repeats if the file's count of releases has changed.
  That covers all columns, ids, keys and term lookups, on any thread and from any cached object.
- A kernel that reads **in place** calls `loadRange`, which throws outside a `ProtectedRead`. Most last one kernel call. Only a keyword search holds
  one throughout, because its postings keep addresses.
- Eviction clears the bits of an extent of 64 blocks, and releases its pages once every earlier `ProtectedRead` has ended. A use in between sets the
  bit again without I/O. That also gives the replacement policy its second chance, so a hit writes nothing.
- No thread is added: those that load also evict, and wait for no read. Only a thread that begins an outermost read above the budget waits.

A block is one page. An early experiment loaded new pages at about 3 core-s a GiB, or 12 µs a page, against 2.7 µs for reading and verifying one.
So larger blocks would save little; they were not tried.

An interrupt closes a `FileChannel`, so reads use an `AsynchronousFileChannel` on the calling thread. Files are deleted while snapshots use them, so a
descriptor cannot be reopened. Beyond half of the descriptor limit, a file is therefore copied from a mapping.

## Tests

The audit found four reads that were merely unverified before, and would have returned zeros: the file header, the offset of the stored vectors,
the count of a term's large frequencies, and the codes that a merge copies. The SIMD kernels read past a list, but ignore those lanes.

The property tests of both lanes and of filters now read resident files. `-Dtidemark.indexMemoryBytes=0 -Dtidemark.blockBits=6` runs them with constant
eviction and blocks of 64 bytes, and they pass. Without the wait for running reads, 10 of the 18 cases of `ResidentFileTest` and `EvictionTest` fail.
Without the count of releases, 7 fail.

These damage tests changed, because a resident block now gives the right answer in place of a refusal:

- `OpenFileDamageTest` evicts after it flips a bit, and then expects the same refusals. Its two tests of modification times now expect right answers.
  Its expected failure for a byte that changes back in RAM is deleted: that is now a stated limit.
- `SpillVerificationTest` damages a block that opening the file has not loaded.

## Gain

`benchmarks/goodput whole-corpus --quick --cluster-cores 4 --rate 150 --warm-up 50s --duration 25s`, with 1M documents, on a busy shared machine.
These are all completed runs, in order. At this rate a batch has 1.1 to 1.2 queries, and the other roles take 6 to 7 core-ms a query, so the totals understate
the gain at saturation. Goodput was not searched. No sampled answer was wrong.

| Build | Keyword readers, core-ms an answer | Vector readers | All nodes | p50, ms | p99, ms | Failed gate |
|---|--:|--:|--:|--:|--:|---|
| After | 2.6 | 3.2 | 11.9 | 6.2 | 18 | |
| Before | 3.5 | 7.1 | 16.6 | 11.8 | 41 | Steady state |
| After, `index_memory_mib=48` | 7.0 | 21.9 | 41.3 | 230 | 40% refused | Latency |
| After | 3.2 | 4.3 | 14.5 | 9.2 | 39 | |
| Before | 4.3 | 9.1 | 20.1 | 18.6 | 160 | Latency |
| After, with the change to `findGroups` below | 2.8 | 4.1 | 13.5 | 6.6 | 22 | |

Without text, a keyword reader had 210 MiB of files and a vector reader 165, of which 164 and 108 became resident. So 48 MiB is about a quarter.
That overloaded the four cores: each vector reader evicted about 350 MB a second, probably because a query scores records of 64 bytes from all over its files.
Reusing evicted pages would save their faults; that was not tried. Neither were huge pages, nor loading a new segment's codes before its first search.

In two short profiles of a keyword reader, the copying reads had 17% of the samples, with their cache misses. They have no faster path for a wholly resident file.

## `SumKernels.findGroups`

The first profile also showed that this kernel boxed its running maximum, a vector that it carried around a loop. It now compares each vector, and carries a `long`.

| One run each | Before | After |
|---|--:|--:|
| Allocation samples of a keyword reader in the kernel | 982 of 2,382 | 0 of 2,677 |
| Its CPU samples in the kernel | 17 of 190 | 2 of 196 |
| Alone in a loop, ns for 64 groups, with AVX-512; with AVX2 | 98; 195 | 164; 378 |

Alone, the old kernel allocated nothing and was faster, so a microbenchmark would have kept it.
