# A query's tokens could make hash tables quadratic

**Found by** the developer who fixed [the same mistake for ids](colliding-ids-stall-readers.md).

**Cause.** `QueryParser`, `QueryTerms`, `PhraseMatcher` and `ConditionMatcher` kept tokens and phrases by `ByteString.hashCode`.

**Fix.** They use trees (`TokenIndexes`), at the cost of a logarithmic lookup.

**Test.** `QueryParserTest.collidingTokensCostNoMoreThanOthers`.
