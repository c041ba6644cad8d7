# Two buttons lost the keyboard focus

**Found by** the independent tester of the console. After the last "Show more", or "Go to latest", the focus was on the page body.

**Cause.** The focused button was removed or disabled.

**Fix.** The focus first moves to the appended part, or to the slider.

**Test.** "the focus stays near a button that is removed or disabled" in `console/tests/console.test.js`.

**Cost.** None.
