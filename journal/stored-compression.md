# Compressing stored text and attributes

## Problem

A generated document took about 1,000 bytes: 397 in the keyword file, 293 of text, 230 to 261 in the rows file and 80 in the vector
file. The limit is 550. A query fetches 10 random rows, and steady edits rewrite each row about six times, so both must stay cheap.

## Lucene's codecs

The text of 40,000 documents, in one run on a busy shared machine. A write is µs a document, and a read is µs for one whole block.

| Codec, block, dictionary | Generated: 282 bytes | Write | Read | `real-text`: 806 bytes | Write | Read |
|---|---:|---:|---:|---:|---:|---:|
| Fast LZ4, 16 KiB, none | 211 | 3 | 57 | 512 | 6 | 26 |
| Fast LZ4, 4 KiB, 32 KiB | 199 | 5 | 16 | 447 | 10 | 9 |
| Fast LZ4, 1 KiB, 32 KiB | 199 | 9 | 5 | 449 | 15 | 5 |
| High LZ4, 1 KiB, 32 KiB | 166 | 36 | 4 | 354 | 74 | 5 |
| Deflate, 1 KiB, 32 KiB | 130 | 55 | 11 | 288 | 87 | 16 |
| Deflate, 16 KiB, none | 131 | 18 | 96 | 336 | 32 | 92 |

Lucene hashes the whole dictionary again for each block, so small blocks need a small dictionary. **Chosen: fast LZ4, 1 KiB blocks
and an 8 KiB dictionary.** High compression in large merges would save about 40 bytes, but one pass takes four times as long as appending
the document to a head. Readers' runs are not compressed.

## A word dictionary

This was built first. Commit `c5f6743e` has it, behind the same `ValueColumn`. It splits a value into words, and codes each in one to
three bytes by its rank in a sample of the segment. A read decodes only its own row. A merge builds a new dictionary and translates codes
through an array; decoding and splitting again took about three times as long.

Medians of three runs on an 8-core VM whose speed varied by up to 40%, with 300,000 generated or 150,000 `real-text` rows. Bytes
include the offsets, and times are µs a row.

| Values | Codec | Bytes | Write | Merge | Random read |
|---|---|---:|---:|---:|---:|
| Generated text | None, the bound for time | 290 | 0.1 | 0.1 | 0.6 |
| | LZ4 | 215 | 3.4 | 4.0 | 2.6 |
| | Words | 122 | 3.2 | 1.3 | 1.4 |
| `real-text` | None | 818 | 0.2 | 0.2 | 0.5 |
| | LZ4 | 496 | 7.1 | 8.3 | 2.4 |
| | Words | 271 | 6.1 | 2.3 | 1.8 |
| Attributes | None | 123 | 0.1 | 0.1 | 0.3 |
| | LZ4 | 33 | 0.4 | 0.6 | 1.1 |
| | Words | 24 | 0.5 | 0.4 | 0.5 |

LZ4's merge is the sum of its sequential read and its write. An input that loses no row is copied instead, in 0.1 µs a row. That
applies to bulk loads, but hardly under edits. Copying single blocks would keep a dictionary that can hold erased text.

| End to end; [write-bytes.md](write-bytes.md) has the method | 0.3.0 | LZ4 | Words |
|---|---:|---:|---:|
| All bytes a generated document, after importing 1M | 1,030 | 504 | 394 |
| The same, `real-text` | 1,912 | 881 | 616 |
| Bytes written a change: generated; `real-text` | 8,167; 14,857 | 3,625; 6,222 | 3,156; 4,787 |
| Indexer µs a change: generated; `real-text` | 58; 108 | 69; 137 | 63; 111 |
| Import, CPU-seconds: generated | 231, 334, 325 | 390, 361, 351 | 342, 372, 358 |
| The same, `real-text`, one run | 483 | 614 | 558 |

The word dictionary is better on these workloads, and only it reaches the goal of 400 bytes. It is worse in a small segment: 235 bytes
against 211 at 2,500 generated rows. The Hadoop bug reports take 610 bytes against 438 with LZ4 and a 32 KiB dictionary, and XQuAD's
12 languages 926 against 772. `real-text` recombines a fixed set of sentences, so its vocabulary stops growing, which favors words.

LZ4 is the product's codec because it meets the limit with a maintained library, and a stored format must be read for many releases.
It costs a query of 10 hits about 30 µs more than no compression, and a phrase check about 2 µs more for each candidate.
Under query load on 1M documents, decompression was 5 to 6% of a reader's profile.

## The rows file

Besides the attributes, the 32-byte row header became three packed columns. A hit's id now takes two dependent reads instead of one;
that was not timed by itself. With the new attribute index, the file fell from 261 to 94 bytes a row.
