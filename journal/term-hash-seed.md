# A random seed for the keyword dictionaries' hash

The head's term table and the blocks' dictionaries probe linearly from a hash that was fixed. About 30 million trials find 120,000 words
whose hashes share their top 8 bits. As one document of 0.96 MB, which is too small to start a backlog, they took 10.7 s to become
searchable on a local cluster, and five consecutive reads of another collection got `min_ts_not_reached` (busy machine).

| Option | Verdict |
|---|---|
| A random multiplier on the fixed 32-bit hash, as in the embedding | The hash is invertible, so words with equal hashes remain possible |
| A seed for the head only | The seal and every merge would still be quadratic |
| One seed for the cluster | It must reach every writer and reader, and survive `recover` |
| A seed for each process, stored in each file (chosen) | A lookup hashes its terms again for each block: two multiplications for a short term, beside two cache misses |

Files of format version 1 have seed 0. The mixing function is not cryptographic, and the cost for a lookup was not measured. The tables
of document ids and attribute values still have fixed hashes.
