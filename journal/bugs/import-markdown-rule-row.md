# The rule of a Markdown table became a document

**Found by** the independent tester of the clients. `sqlite3 -markdown` output gave a document with the id `-----`.

**Cause.** A rule needed dashes in every cell, but the outer `|` add empty cells.

**Fix.** `CsvRowReader.isHeaderRule` ignores those cells, and accepts alignment colons. The independent tester of the broker and
import fixes found that a rule between rows still became a document, because only the line below a header was checked. A table with an
outer `|` now skips a rule on any line, if a cell has at least three dashes.

**Test.** `InputFormatsTest.skipsTheRuleOfAMarkdownTable` and `skipsARuleBetweenTheRowsOfAMarkdownTable`.

## A table without outer bars

The independent tester of the clients found that such a table still gave a document `---` for a rule between rows, or for one after a blank line below the header.
A file with the delimiter `|` now skips later rules if its header has one, and blank lines below a header are ignored.
The test is `skipsTheRulesOfAMarkdownTableWithoutOuterBars`.
