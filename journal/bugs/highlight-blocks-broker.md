# Highlights blocked a broker for other collections

**Found by** the independent tester of the limits. Beside eight searches that highlighted 1 MiB of U+FDFA, another collection's searches waited up to 7.5 s.

**Cause.** Documents were analyzed on the request's virtual thread, which is not preempted, so a few searches held every carrier thread.

**Fix.** A page with 16 KiB of text or more is analyzed on a platform thread. A collection runs about one such page for each core at a time.

**Test.** `HitAnnotatorTest`.

**Cost.** Two thread switches for such a page, and `overloaded` if it cannot start in half of its remaining time.
