# One search with `typos` exhausted every keyword reader's heap

**Found by** the independent tester of the limits (`typo_vocabulary_exhausts_readers`), on a segment with 3.2 million hashes.

**Cause.** The first correction copied all terms of a block to the heap, without a check of the timeout. The cache's limit applied
only to the finished copy.

**Fix.** A vocabulary covers one slice of 32,768 terms and one kind of term: words, codes with three or more digits, or long tokens.
A search derives only the kinds that its word can reach, holds one slice at a time, and checks its timeout between slices. The
slices that it has finished stay cached for its retry. No vocabulary is refused for its size.

**Cost.** A word that can reach several kinds reads the dictionary once for each. If the needed slices exceed an eighth of the heap,
each search derives some of them again, and may time out.

**Tests.** `SpellingSearchTest.correctionOfAWordKeepsNoHashOnTheHeap` (9 MB before, under 4 MiB now), `.findsEveryTermOfALargeDictionary`.
