# One long compound occupied the parser thread after its timeout

`long_compound_blocks_query_parser`. **Found by** an independent tester. After one search for `a-` repeated 131,000 times, every collection's long queries timed out.

**Cause.** The compound's joined form is a variant of each of its words, and each word compared all its bytes again. The parser ignored the interrupt at
the deadline, and one collection could take all parser threads.

**Fix.** Words refer to spellings by id, and each spelling is looked up once. The parser checks the interrupt for each token, group of synonyms and clause.
Queries have their own threads, one more than a collection may use. The threads for JSON did not get a further one, because their number bounds
the heap of bodies that are being parsed, and that parser already ends at the deadline.

**Cost.** More queries can be parsed at once. Their temporary objects are bounded by the number of threads, and are not reserved.

**Tests.** `QueryParserCostTest.longCompoundTakesLinearTime` and `interruptEndsTheParse`, `LargeRequestParserTest.oneCollectionsQueriesLeaveAThreadForTheOthers`.
