# Tokenization in linear time, with the same tokens

One legal document, a letter with 524,287 combining marks, stalled its partition for 213 s. Reading every step for the same kind of
fault found four more. Times are thread CPU time for 1 MiB on a busy machine, except the first, which is the reported stall.

| Text | Cause | Before | After | Fix |
|---|---|---:|---:|---|
| Marks in descending order | ICU's insertion sort | 213 s | 0.24 s | A bucket sort before ICU |
| U+16D67 repeated | ICU shifts the rest of a segment for each composition | 1.9 s | 0.21 s | Compose in chunks that end before a starter |
| `yyy…ing` with stemming | Lucene's Porter stemmer recurses over the run | `StackOverflowError` | 0.02 s | Pass the run without some of its pairs |
| Words with nearby hashes | One probe sequence in the embedding's token set | 36 s | 0.04 s | A random multiplier for each process |
| A long phrase | Shift-and costs the text's length times the phrases' | Not measured | | Aho-Corasick |

Truncating runs of marks, or Unicode's stream-safe format, would be simpler, but would change stored tokens. Tests compare the linear
normalizer with ICU, and the stemmer with Lucene, on random input.

Expansion is linear but large: 1 MiB of U+FDFA becomes 6.3 million characters and takes 0.2 to 0.6 s.
