# A JSON number changed its spelling as text

**Found by** the independent tester of the clients, as a lead. With `--attribute rate:string`, `0.00000012` was stored as `1.2E-7`.

**Cause.** The string was that of the parsed `BigDecimal`.

**Fix.** A number with a fraction or an exponent keeps the text of the input, also in a text column.

**Test.** `InputFormatsTest.keepsTheSpellingOfANumberThatBecomesText`.

**Cost.** A repeated import stores the new spelling, so a filter on the old one no longer matches.
