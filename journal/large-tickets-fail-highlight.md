# Ten tickets of 1 MB made a default search with `highlight` time out

**Found by** the independent tester of search. All 20 attempts got `deadline_exceeded` on 3 cores.

**Cause.** Highlighting analyzes each text again. For a text that is not ASCII, `UnicodeTokenLocator` ran two binary searches over the whole text for each token.

**Fix.** It walks from the previous token's position, which takes linear time in total. The time of a page still grows with the size of its texts, so a larger
page can need a higher `timeout_ms`. Such a page [no longer delays other collections](highlight-blocks-broker.md).

**Test.** The tester's case passed on 4 cores. The project has no test of this time; the existing tests check the offsets.
