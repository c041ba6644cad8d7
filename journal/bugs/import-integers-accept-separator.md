# The column type `integers` read 1.000 as 1

**Found by** the independent testers of release 0.6.0 (`import_integers_accept_separator`). `1,000` became `[1, 0]` too.

**Cause.** Lists had their own parser, without the check for an ambiguous number.

**Fix.** Both types use one parser. A cell is also refused if a comma is followed by three digits with a leading zero, or if it has
both `1,250` and a comma with a space. `101,102` remains a list, as documented.

**Cost.** None.

**Tests.** `AttributeColumnTest.refusesThousandsSeparatorsInAListOfIntegers`.
