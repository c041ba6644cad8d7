# The search command dropped parts of its input

**Found by** the independent tester of the clients. Of two `not` keys in `--filter` only the last applied, and a byte order mark
in `--query-file` turned a leading exclusion into a search word.

**Cause.** Jackson keeps the last of repeated keys by default, and the decoder keeps the mark. Likewise, a `null` in `--vector`
became 0.

**Fix.** Repeated keys and null components are refused, and the mark is dropped.

**Test.** `CommandOutcomeTest.searchRefusesJsonThatItWouldChange` and `searchDropsTheByteOrderMarkOfAQueryFile`.

**Cost.** None.

Work on the fix also showed that `echo toas | tidemark search --prefix --query-file -` had no hits, because the line break ended the
word. A file's final line break is now dropped (`searchDropsTheFinalLineBreakOfAQueryFile`).
