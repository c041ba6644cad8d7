# The console searched unchecked fields again if the listing failed during a change of key

**Found by** the independent tester of the console, who saw it once, as a lead without a script.

**Cause.** A new key kept the choices only for the collections of its first listing, and a failed listing has none.

**Fix.** The choices wait in memory, and are stored and shown once the key has listed or read their collection. Forgetting or losing the key discards them.

**Cost.** A reload before that listing forgets the choices.

**Test.** "an unchecked field stays so if the listing fails during a change of the key", in `console/tests/keys.test.js`, failed without the fix.
