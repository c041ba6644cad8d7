# With stemming, a typo became an unrelated word

**Found by** an independent tester (`typo_edit_limit_on_stem`). `seetings` became `need`, six edits away, and missed `settings`.

**Cause.** The word's length set the edit limit, which was then applied to its short stem. The verifier's reference had the same rule.

**Fix.** Edits are counted between the typed word and the words that documents have before stemming. The index has only stems, so this takes two steps.
`SimilarWords` selects exactly the stems that a string within the limit can have, from the endings that Porter's rules produce. The broker then confirms the
most frequent one in a further round, in which the readers look for such a word in the text of the stem's documents, and otherwise tries the next.
Another author rewrote the reference from the manual.

I rejected two rules that need no text. A limit by the stem's length still counts edits between strings that nobody typed. The stems of all strings within the
limit include `need` (from `needings`) and `see`. Enumerating those strings would also take hundreds of thousands of stemmer calls for one long word.

**Cost.** Only with stemming and an absent word: several vocabulary scans in place of one, and a round for each tried stem. To reject a stem, the readers read
every document that has it, so a frequent wrong stem can exceed `timeout_ms` in a large collection. Storing each segment's unstemmed words would remove that.
Cursors of 0.6.0 with `typos` expire.

**Tests.** `TextMatchingTest.typosCompareWholeWordsAlthoughTheIndexHasStems` and `typosConfirmAStemOnlyInTheSearchedFieldsOfDocumentsThatPassTheFilter`, `SimilarWordsTest`.
