# A listing waited for the vector lane

**Found by** the independent tester of search (`listing_needs_vector_lane`). With the vector reader down, `"match": "filter"` without a query got 503.

**Cause.** The broker chose the lanes for the snapshot before it parsed the query, and only that turns a listing into a keyword search.

**Fix.** A hybrid search with `"match": "filter"` and no `vector` is parsed first. That also covers a query of only punctuation or exclusions.

**Cost.** Such a query is parsed before admission.

**Test.** `VectorLaneTest.listingNeedsNoVectorLane`.
