# A long phrase took tens of megabytes on each of a reader's search threads

**Found by** the independent tester of the clients, by estimate; on four cores no node stopped. A query of 256 KiB can have a phrase of half a million units
[after normalization](normalization-expands-queries.md). Building the matcher for 500,000 units allocated 82.7 MB, on each thread that ran such a search, and nothing reserved it.

**Cause.** `PhraseMatcher` had an object and a hash map for each unit.

**Fix.** Its nodes are indexes into three `int` arrays. A phrase's new nodes are consecutive, so only one edge of each phrase needs a map.

**Cost.** A sort of the nodes for each matcher. The 12 bytes a unit, and 8 more while it is built, are still bounded only by the number of search threads.

**Tests.** `PhraseMatcherSizeTest`. The existing `PhraseMatcherTest` and `ConditionalSearchTest` check its answers.
