# `"DSouza"` no longer found D'Souza

**Found by** the independent tester of the search fixes, before any release had it.

**Cause.** The [fix for contractions](contraction-matches-other-word.md) took every word after an elided French letter for a contraction,
so names lost their joined form in phrases and exclusions.

**Fix.** Only a French function word makes an elision a contraction. The analyzer cannot tell `l'air` from a name, so `"lair"` matches it,
as in 0.4.0.

**Test.** `PhraseTermsTest.distinguishesNamesFromContractions`, and a row of `SearchSemanticsTest`.
