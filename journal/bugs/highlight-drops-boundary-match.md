# A match across the end of a snippet was in no snippet

**Found by** the independent tester of search. `信用卡 退款` never marked a `退款` at code points 159 and 160. A related lead: a word inside a
matching URL that is longer than a snippet was never shown.

**Cause.** `SnippetSelector` consumed every match that overlapped a snippet, but marked only those inside it. Inner words had the range of the outer match.

**Fix.** `Highlighter` merges overlapping matches into disjoint ranges of at most a snippet's length, and a snippet's context ends before a range that it would cut.

**Tests.** Two cases of `HighlighterTest`. `verify` now reports an unmarked match in ASCII text while `snippet_count` is not reached.

**Cost.** Such a snippet has less context.
