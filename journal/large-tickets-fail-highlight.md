# Ten tickets of 1 MB made a default search with `highlight` time out

**Found by** the independent tester of search. All 20 attempts got `deadline_exceeded` on 3 cores.

**Cause.** Highlighting analyzes each text again. For a text that is not ASCII, `UnicodeTokenLocator` ran two binary searches over the whole text for each token.

**Fix.** It walks from the previous token's position, which takes linear time in total. The time of a page still grows with the size of its texts, so a larger
page can need a higher `timeout_ms`. Such a page [no longer delays other collections](highlight-blocks-broker.md).

**Test.** `TokenLocationCostTest` compares the CPU time of locating a token in texts of one character and of 1 MiB. The ratio was 31 before the fix and is 1.3 to 1.4.

**Open.** The largest page, 63 documents of 1 MiB of Han text, does not finish within the default timeout: `HitAnnotatorTest.highlightsTheLargestPageWithinTheDefaultTimeout`
is an expected failure. Analyzing only the start of each text would end it, but would silently omit later matches. Positions in the index would need a new format.
