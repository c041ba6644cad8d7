# With client vectors, a query of only exclusions had hits

**Found by** the independent tester of search. A hybrid search for `-spam`, `😀` or the empty text returned the vector lane's hits.

**Cause.** The rule was enforced by emptying the embedded text, which a client's vector replaces.

**Fix.** `LaneRanking` skips the vector lane of a hybrid search whose query can match nothing.

**Test.** `SearchSemanticsTest.hybridQueryWithoutTermsHasNoHitsWithClientVectors`.

**Cost.** A program that sent an empty query to rank only by `vector` must use `"mode": "vector"`.
