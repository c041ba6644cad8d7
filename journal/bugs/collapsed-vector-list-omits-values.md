# A collapsed vector list lacked values without saying so

**Found by** the independent tester of search (`collapsed_vector_list_omits_values`). Pages over 2,000 articles ended one short, without `window_exhausted`.

**Cause.** Each round starts after the last one's hits, under a narrower filter. Eligibility depends on the filter, so a document that an early round missed
was eligible in the last round, which took it for a hit of an earlier page. No round reported it.

**Fix.** When the list ends, an exact search from the top, without the kept values, decides the flag. I did not append its hits, because they would follow lower scores.

A plain hybrid search had the same gap: it took a vector window that was not full for complete, and ignored the readers' flag. It now checks exactly, too.

**Cost.** One more round on the last page. The round before it already scores every remaining match.

**Tests.** `VectorLaneTest.collapsedListSaysWhetherItLacksAValue` and `hybridListSaysThatAVectorWindowWhichIsNotFullLacksAMatch`.
