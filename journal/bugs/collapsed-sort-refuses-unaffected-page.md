# A collapsed page was refused for two sort values of a later page

**Found by** the independent tester of search (`collapsed_sort_refuses_unaffected_page`).

**Cause.** The broker looked for values that it cannot order in a whole round, which has at least three pages of hits.

**Fix.** It compares only each hit that it keeps for this page or an earlier one with the next hit of the round.

**Cost.** None.

**Test.** `RelevanceOptionsTest.collapsedSortRefusesOnlyThePageThatDependsOnTwoLongValues`.
