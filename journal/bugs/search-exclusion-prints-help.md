# The word `-hardware` printed the help

**Found by** the independent testers of release 0.6.0 (`search_exclusion_prints_help`). The command exited with 0 and did not search.

**Cause.** picocli read the word as clustered short options, the first of which was `-h`.

**Fix.** Clustering is off for all commands, so the word is an unknown option, with exit status 2.

**Cost.** None.

**Tests.** `CommandOutcomeTest.wordThatStartsLikeAShortOptionIsNoRequestForHelp`.
