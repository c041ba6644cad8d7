# The dashes below a header became a document

**Found by** the independent tester of the clients, as a lead. The second line of `sqlcmd`'s output, `--,----`, was imported with the id `--`.

**Cause.** Only the rule of `psql`, which is one cell, was recognized.

**Fix.** The line directly below a header is skipped if every cell has only dashes. The first fix missed repeated headers, as the independent
tester of that fix showed (`import_repeated_header_rule`).

**Test.** `InputFormatsTest.skipsTheRuleBelowTheHeaderOfSqlcmd`.

**Cost.** A first row whose id, text and attributes are all dashes is skipped too.
