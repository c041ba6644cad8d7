# A row above the header was skipped if a quoted cell had a comma

**Found by** the independent tester of imports, by reading. `"Smith, Kim",refund` above `id,text`, as after `sort`, was skipped as a title, and the import exited with 0.

**Cause.** A title is told from a row by the space after its first delimiter, and that search also looked inside quotes.

**Fix.** It ignores quoted text. **Cost.** Such a line that really is a title is now refused.

**Test.** `InputFormatsTest.refusesARowAboveTheHeader`, whose two new cases failed before.
