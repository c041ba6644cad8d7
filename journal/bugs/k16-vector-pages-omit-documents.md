# Approximate vector pages ended as if they were complete (K16)

**Found by** the independent tester of faults, from the project's own record. Pages over 70,000 documents ended after 69,966 hits without a notice.

**Cause.** A row whose estimate is far below its score is eligible for no page, and only hybrid searches set `window_exhausted`.

**Fix.** A search that does not fill its page already scores every match. `DeepSearch` now records an ineligible one, `Hits.omits_matches` carries
that to the broker, and the last page has `window_exhausted` exactly if a match was omitted. The search remains approximate.

A hybrid search with a phrase or `"match": "all"` also skipped the vector lane's test for that flag, against its documentation. It no longer does.
No hit was missing there, because the unranked documents violated the conditions.

**Tests.** `VectorSearchTest.lastPageReportsExactlyWhetherAMatchIsOnNoPage` and `SearchSemanticsTest.reportsAnExhaustedVectorWindowUnderMatchAll`.

**Cost.** None for vector searches. The last page of such a hybrid search can take one more vector round.
