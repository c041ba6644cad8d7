# `delete` advised a repetition that it then refused

**Found by** the independent tester of the clients (`repeated_delete_refused_after_kept`). A run with `spam = true or status = "closed"` deleted the last document with `spam`, and kept one that had
changed. Its advice was to run it again, and that run took `spam` for a misspelled field.

**Cause.** The advice ignored what the run itself had removed.

**Fix.** After keeping a document, the command tests its filter again, and the advice names the conditions to remove. The script repeats the command unchanged, so it still gets the refusal.

| Rejected, by reasoning | Why |
|---|---|
| Keep one document of each field until no document is kept | The command would exit with 0 and leave unchanged matches. |
| Accept an unknown field outside `not` | A misspelled alternative would delete only a part, with exit status 0. |

**Cost.** One search after a run that has kept a document.

**Test.** `ConditionalWriteTest.deleteByFilterKeepsATicketThatIsReopenedAfterItMatched`, which fails without the fix.
