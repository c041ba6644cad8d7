# A row above the header was skipped if a quoted cell had a comma

**Found by** the independent tester of imports, by reading. `"Smith, Kim",refund` above `id,text`, as after `sort`, was skipped as a title, and the import exited with 0.

**Cause.** A title is told from a row by the space after its first delimiter, and that search also looked inside quotes.

**Fix.** It ignores quoted text. The tester of that fix found three more such rows, which are refused too: one with a quoted line break, a numeric id alone, and a space after a tab. **Cost.** Such a line that really is a title is now refused.

**Test.** `InputFormatsTest.refusesARowAboveTheHeader`, whose five new cases failed before.
