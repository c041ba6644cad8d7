# A row of single dashes after a blank line was dropped

**Found by** the independent tester of the import fixes. `id,text`, a blank line and `-,-` imported nothing, with exit status 0.

**Cause.** [An earlier fix](import-markdown-rule-row.md) looked for the header rule beyond blank lines, without a minimum length.

**Fix.** After a blank line, a rule needs a cell with `---`.

**Test.** `InputFormatsTest.keepsARowOfSingleDashesAfterABlankLine`.

The independent tester of this fix showed that it made a document of a short Markdown rule, such as `|:-:|:--|`, after a blank line. A file that is delimited by bars
now needs no `---` there. `InputFormatsTest.skipsAShortMarkdownHeaderRuleAfterABlankLine` fails without that.
