# Queries of 8,192 distinct tokens

The limit of 1,024 tokens refused 34 of the 2,503 Hadoop reports as queries. Raising the constant alone would have been wrong: the
keyword scanner sums upper bounds in 15 bits and reserves 5 for each term's rounding, so its scale turns negative at 6,554 terms
in a block. A cursor, which has each term's document frequency, also reaches 22 KB, above the 16 KiB that the parser accepted.

| Option | Result |
|---|---|
| Keep the rarest 1,024 terms | Not exact |
| 32-bit sums in every kernel | Not built: half the SIMD lanes for all queries |
| **A separate scanner above 1,024 terms** | Chosen. It adds every posting in float64 and rounds each row's bound once. |

The most frequent words of 500,000 documents of 40 words, in keyword mode through a broker (medians of 7, busy machine):

| Terms | 512 | 1,024 | 1,025 | 2,048 | 4,096 | 8,192 |
|---|---|---|---|---|---|---|
| ms | 25 | 30 | 51 | 74 | 86 | 106 |

The cursor keeps the frequencies, because counting them at an old snapshot costs time for each term and changed document.
Linux limits one argument to 128 KiB, so `search` has `--query-file`.
