# Imports stored whole decimals as integers

**Found by** the independent testers of release 0.6.0 (`import_changes_numbers`). `4.0` became `4`, and `1.2345678901234568e18` another
number than the write API stores.

**Cause.** The type came from the value, not from the JSON token.

**Fix.** Only an integer token is an integer, and `-0.0` keeps its sign, in vectors too. A seeded test sends the same rows through the
API, both clients, `import` and `bulk-load`, and compares the stored JSON.

**Cost.** A file that writes integers as `4.0` needs `--attribute NAME:integer`.

**Tests.** `AttributeColumnTest.convertsDecimalsAndListsOfIntegers`, `WritePathEquivalenceTest`.
