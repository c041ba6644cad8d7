# Chinese and Japanese phrases depended on punctuation, and excerpts missed their text (K17)

**Found by** the independent tester of search. `"支付失败请重试"` did not find `支付失败，请重试`. The project's own tests had recorded that 20 of 600 XQuAD
excerpts did not find their paragraph.

**Cause.** A phrase compared indexed pairs of characters. The pairs of a text depend on its punctuation, and those of an excerpt on where it is cut.

**Fix.** Phrases compare single characters (`PhraseUnits`), and `PhraseTerms` derives the postings that every such text must have.
A required phrase with such characters no longer needs its pairs as terms under `match` `any` or `all`. Stored tokens are unchanged.
Ignoring separators in Korean and Thai too was rejected: `"환불"` would match `교환 불가`, and no Thai pair could select candidates.

**Tests.** `SearchSemanticsTest.phraseSelectsAndExcludesOnlyTheTextThatContainsIt`; `PhraseMatcherTest` checks 20,000 random excerpts under all analyzers.
`verify` has its own implementation of the rule, `ReferencePhrase`.

**Cost.** Chinese and Japanese candidates are selected by characters instead of pairs, so more texts are read. That was not timed, and
its first version [read far too many](quoted-han-word-reads-all-text.md).
