# `delete` advised a repetition that it then refused

**Found by** the independent tester of the clients (`repeated_delete_refused_after_kept`). A run with `spam = true or status = "closed"` deleted the last document with `spam`, and kept one that had
changed. Its advice was to run it again, and that run took `spam` for a misspelled field.

**Cause.** The advice ignored what the run itself had removed.

**Fix.** After keeping a document, the command tests its filter again, and prints the kept ids if a repetition would be refused. The script repeats the command regardless, so it still gets the refusal.

**A first fix lost data** (`delete_advice_widens_filter`, found by the independent tester of that fix). It advised removing the conditions on the vanished fields. Under `and` that widens the filter,
and the advised run deleted 501 valid documents. The refusal of 0.6.0 gave the same advice, and no longer does.

| Rejected, by reasoning | Why |
|---|---|
| Keep one document of each field until no document is kept | The command would exit with 0 and leave unchanged matches. |
| Accept an unknown field outside `not` | A misspelled alternative would delete only a part, with exit status 0. |

**Cost.** One search after a run that has kept a document.

**Test.** `ConditionalWriteTest.deleteByFilterPrintsTheKeptIdsIfItsRepetitionWouldBeRefused` and `deleteByFilterKeepsATicketThatIsReopenedAfterItMatched`, which both fail with the first fix.
