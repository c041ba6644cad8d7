# A full-width hyphen or a direction mark turned an exclusion into a search word

**Found by** an independent tester, as a lead. `refund －spam`, and U+200F before `-spam`, searched for `spam`.

**Cause.** `QueryParser` accepted only an ASCII hyphen directly after whitespace.

**Fix.** It accepts the two characters that normalize to `-`, and skips direction marks and zero-width characters on both sides. There is no cost.

**Test.** `QueryParserTest.splitsPhrasesExclusionsAndThePrefix`.
