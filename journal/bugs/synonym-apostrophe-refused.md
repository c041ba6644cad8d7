# A synonym with an apostrophe was refused

**Found by** an independent tester (`synonym_apostrophe_refused`). `O'Brien` in `synonyms` failed every search that sent the list.

**Cause.** An element of several words needed a full variant, and the joined form around an apostrophe is a minor one.

**Fix.** A minor variant serves if no other covers the element, so the elements that were accepted before keep their terms.

**Cost.** None.

**Test.** `TextMatchingTest.synonymMayHaveAnApostrophe`.
