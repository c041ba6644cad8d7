# With stemming, `typos` tested the stem of a prefix

**Found by** an independent tester (`typo_prefix_tests_stem`). `refuned` stayed and found nothing, while the valid prefix `runn` became `run`.

**Cause.** `SpellingSearch` compared the word's stem with the indexed stems. The prefix clause compares the typed word with tokens before and after stemming.

**Fix.** The word is present exactly if the prefix clause holds for a document. The test uses the clause's own `PrefixMatcher`.

**Cost.** A prefix that is longer than its stem reads the text of that stem's documents until one matches, as the search itself does.

**Test.** `TextMatchingTest.typosCompareWholeWordsAlthoughTheIndexHasStems`.
