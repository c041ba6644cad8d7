# `"ID"` found "I'd", and `-ID` removed it

**Found by** the independent tester of search. On banking77, 42 of the 78 hits of `"ID"` lacked that word.

**Cause.** A phrase of one word was decided from postings, which include the joined form `id` of "I'd".

**Fix.** The joined form of an English contraction or a French elision has its own role, which no phrase matches. `O'Brien` and `McDonald's` still match
without their apostrophe; so do [names like `L'Oréal`](quoted-name-with-apostrophe.md). Stored tokens and unquoted queries are unchanged.

**Test.** `SearchSemanticsTest.phraseSelectsAndExcludesOnlyTheTextThatContainsIt`.

**Cost.** A document that has both the term and the contraction's first word, such as `id` and `i`, has its text read. Not timed.
