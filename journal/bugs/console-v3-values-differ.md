# The console showed other values than the stored ones

**Found by** the independent tester of the console. `20.0`, `-0.0` and a string with repeated whitespace appeared as `20`, `0` and with single spaces.

**Cause.** Attributes became JavaScript numbers, and CSS collapsed whitespace, also in ids and attribute names. A long value's second chunk was a
block, which adds a line break to a copy.

**Fix.** Numbers in attributes keep their source text, whitespace is preserved, and an attribute's chunks are inline.

**Test.** "a copied id or attribute equals the stored one" in `console/tests/console.test.js`.

**Cost.** A search response is parsed twice. A browser without `JSON.rawJSON` still shows `20`.
