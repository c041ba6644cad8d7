# A search was checked against a dropped collection's settings

**Found by** the developers, as a known issue. The independent tester of faults showed it: a briefly paused broker refused a valid
vector with `invalid_request`.

**Cause.** A read took the collection from a lagging view, and its refusal was final.

**Fix.** `ReadOpener.retryAfterDrop` confirms such a refusal at a fresh cut, and repeats the read if the name has passed to
another collection. That covers the type check of filters too. A read that is refused after parsing costs one call to the
controller, and gets `unavailable` without one.

**Test.** `CollectionDropTest.searchIsCheckedAgainstTheSettingsOfTheNewCollection`.
