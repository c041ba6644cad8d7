# A snippet hid its match

**Found by** the independent tester of the console. The marked last word of a long text was not visible.

**Cause.** CSS cut every snippet after three lines.

**Fix.** A snippet with a mark has no line limit. The request already bounds its length.

**Test.** "a snippet shows a match at the end of a long text" in `console/tests/console.test.js`.

**Cost.** Some hits are taller.
