# Ten tickets of 1 MB made a default search with `highlight` time out

**Found by** the independent tester of search. All 20 attempts got `deadline_exceeded` on 3 cores.

**Cause.** Highlighting analyzes each text again. For a text that is not ASCII, `UnicodeTokenLocator` ran two binary searches over the whole text for each token.

**Fix.** It walks from the previous token's position, which takes linear time in total. The time of a page still grows with the size of its texts, so a larger
page can need a higher `timeout_ms`. Such a page [no longer delays other collections](highlight-blocks-broker.md).

**Test.** `TokenLocationCostTest` compares the CPU time of locating a token in texts of one character and of 1 MiB. The ratio was 31 before the fix and is 1.3 to 1.4.

**The largest page**, 63 documents of 1 MiB of Han text, does not finish within the default timeout. That breaks no promise: `timeout_ms` bounds execution,
and the page succeeds with a higher one. But the deadline was checked only between documents, so a search with a `timeout_ms` of 100 ran for 0.8 to 1.2 s
on one text of 1 MiB of U+FDFA. It is now also checked every 1,024 tokens. That search then ended after 0.4 to 0.5 s, because the steps before a text's
first token could not be interrupted; on 1 MiB of Han text it was refused after about 0.12 s. `HighlighterTest.analysisOfOneTextEndsAtTheDeadline` and
`HitAnnotatorTest.largestPageIsHighlightedOrRefusedAtItsTimeout` test it.

**The normalization** before the first token took 0.6 s of CPU time on that text, with a `timeout_ms` of 5. It and the folding now check the deadline every 64 code points,
which changes no token. `HighlighterTest.normalizationOfOneTextEndsAtTheDeadline` tests it. One character with all of its marks is still normalized in one step, in linear time.

**The test changed with the fix.** It keeps its text and its limit of 20 ms, but takes the fastest of five runs in place of one run. In 24 new JVMs with the fix,
the first run took 14 to 38 ms and the third 6 to 14 ms, so a single run would fail now and then.

## On slower cores it failed again

Linear time was not enough. Analyzing only a text's first part was rejected, because it loses a rare word at the end of a log. The text is now analyzed in chunks of
whole lines, until `snippet_count` windows have every term; no later window can beat those. `HighlighterTest.chunksGiveTheSnippetsOfTheWholeText` checks that the snippets are unchanged.

| Ten texts of 1 MB on one core, three alternating runs (ms) | 0.5.0 | Now |
|---|---|---|
| A word of every line, first page of a JVM | 2,509; 2,404; 2,837 | 487; 522; 501 |
| The same, third page | 670; 624; 729 | 29; 33; 33 |
| With a second word that the text lacks, third page | 616; 594; 684 | 551; 489; 631 |
| That with an umlaut in each line, third page | 851; 746; 838 | 791; 723; 881 |

I expected the ASCII path, which all but one chunk now take, to make the third row several times faster. It gained about a tenth. Skipping such a text would need to know which terms it lacks,
which the keyword readers could tell.
