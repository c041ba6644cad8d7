# A high field weight made acknowledged writes exhaust the heap at every start

**Found by** the independent tester of the readers (`field_weight_exhausts_heap`), with 54 MB of text in a field of weight 100.

**Cause.** Two occurrences at that weight exceed the 7 bits of a stored frequency, and each exact frequency was a boxed entry of a
`HashMap`. The estimate of a head's heap, which seals heads and spills flushes, counted only distinct terms. A head of 1,000 rows
with 500 words each took 134 MB at weight 100, and 21 MB at weight 1; both were estimated at about 0.1 MB beside their text.

**Fix.** Exact frequencies are sorted longs, in heads and in the postings of field views, and both count them. The estimate includes
16 bytes for each entry of a term vector and for each exact frequency.

**Cost.** Heads with many terms in each row are sealed sooner, and fewer frozen ones may wait. I did not measure the write rate.

**Test.** `HeadHeapTest.estimateCoversAHeadWhoseRowsRepeatFewTerms` compares the estimate with the live heap.
