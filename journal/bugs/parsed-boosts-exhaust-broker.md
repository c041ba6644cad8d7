# The filters of waiting searches' boosts exhausted a broker's heap

`parsed_boosts_exhaust_broker`. **Found by** an independent tester. Ten batches of searches that waited for `min_ts`, each with a large filter in `boosts`, stopped a broker.

**Cause.** The estimate of a parsed search counted `filter` and `fields`, and no option that was added later.

**Fix.** It also counts `boosts`, `synonyms`, `search_fields` and `facets`. The test lists every collection, map and filter in `SearchRequest` by reflection,
and fails for one that it does not know or whose elements add nothing to the estimate, so a new option cannot be omitted.

**Cost.** Such searches wait for memory, or get `overloaded`, earlier.

**Test.** `ParsedRequestSizesTest.countsEveryElementOfEveryOption`.
