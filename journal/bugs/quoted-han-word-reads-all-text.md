# A quoted Chinese word timed out under the standard and english analyzers

**Found by** the independent tester of the search fixes: `"目的"` took 6 s on 100,000 tickets, where 0.4.0 took 11 ms. It came with
[ignoring punctuation in phrases](cjk-phrase-punctuation.md).

**Cause.** Those analyzers index only pairs of characters. A text could have punctuation inside the word, so every text with a pair that
starts with the second character was read. Nothing was required of the first character, because the dictionary cannot be searched by suffix.

**Fix.** `PairExpansion` lists the distinct first characters of a block's terms, and looks up each of them followed by the character. A text is
now read only if it has every character of the phrase, as under the default analyzer. A phrase of one character reads no text.

**Tests.** `ConditionalSearchTest.readsOnlyTextsWithEveryCharacterOfAChinesePhrase`, `PhraseTermsTest.postingsDecideAPhraseOfOnePairedCharacter`.

**Cost.** One lookup for each distinct first character of a block, and a cache of at most 1/128 of the heap. Not timed.
