# Approximate vector pages omit documents (N19, open in part)

**Found by** the independent tester of answers (`n19_vector_pages_omit_documents`). Pages over 70,000 documents had 69,966 hits. Only page 70 said so.

**Cause.** A page continues below the last hit's score, so a better document that the approximate search missed can never follow.

**Why it remains.** If page one misses a document that scores above its last hit, every continuation either omits it or is out of order. So pages that are both
complete and in order need an exact first page, and the first request does not tell whether a second will follow. That is `"exact": true`. I weighed three designs and built none:

| Design | Why not |
|---|---|
| Exact from page two, starting with what page one missed | It breaks the order, and each later page scans the whole collection, which the largest cannot do within a timeout. |
| The missed documents after the last page | It breaks the order. Rank 50 at position 69,967 helps nobody who stops earlier, and the list would look complete. |
| Exact above some `limit` | It changes nothing for small pages. |

**Fix of the silence.** A search that goes below its leading rows scores the documents that it must omit. Each page that does so now has `omits_matches`.
A search that stays within its leading rows never sees them, and cannot know.

My first version sent a flag from each reader. `approximateResultIsIndependentOfLayoutBatchAndCallGrouping` failed, because a reader with fewer partitions goes deeper
and sees more. A reader now sends the highest score at which any search would see an omitted document, and the broker compares the maximum with the merged ranking's last hit.

**Cost.** One response field, and a bisection for each omitted document that is scored.

**Tests.** `VectorSearchTest.fullPageReportsAnOmittedMatchThatItScores` and `VectorLaneTest.firstVectorPageSaysThatAReaderNoticedAnOmission`.
`VectorSearchTest.approximatePagesSkipNoMatch` is expected to fail.
