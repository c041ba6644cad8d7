# List cells kept their brackets and quotes

**Found by** the independent tester of the clients. `--attribute tags:list` read `{billing,urgent}` as `{billing` and `urgent}`,
and did the same to JSON and Python lists.

**Cause.** The cell was only split at commas.

**Fix.** `ListCells` reads these forms with their quotes and escapes. A cell in brackets that is not a flat list, such as one
with a null or NumPy's `['a' 'b']`, is refused with its line.

**Test.** `InputFormatsTest.readsAListCell` and `refusesAnAmbiguousListCell`.

**Cost.** A cell such as `[draft]` is now refused, and must be written `["[draft]"]`.
