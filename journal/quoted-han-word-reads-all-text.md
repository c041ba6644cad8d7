# A quoted Chinese word can time out under the standard and english analyzers (open)

**Found by** the independent tester of the search fixes. It is a cost of [ignoring punctuation in phrases](cjk-phrase-punctuation.md).

**Cause.** Those analyzers index only pairs of characters. A text could have punctuation inside the word, so every text with a pair that
starts with the second character is read.

**Fix.** None yet. The change stays, because it replaces wrong hits by a loud timeout, and the default analyzer is not affected.

**Test.** `PhraseTermsTest.readsNoTextThatLacksACharacterOfThePhrase`, an expected failure.
