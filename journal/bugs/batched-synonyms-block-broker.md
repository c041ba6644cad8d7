# A batch of short searches with synonyms held the carrier thread

`batched_synonyms_block_broker`. **Found by** an independent tester. 256 searches of under 4 KiB each made another collection's searches time out.

**Cause.** Each occurrence of a word got its own copy of the synonyms, which were then sorted and looked up. The estimate that chooses the parser's thread
counted only characters.

**Fix.** Synonyms are resolved once for each distinct spelling, an occurrence holds one reference to them, and equal occurrences share a clause.
The estimate adds the square of each group's size, which is what relating its words costs. The old and new parsers gave equal results for 30,000 random queries.

**Cost.** A search with a few large groups is parsed on another thread.

**Test.** `QueryParserCostTest.memoryOfAWordsOccurrenceDoesNotGrowWithItsSynonyms`.
