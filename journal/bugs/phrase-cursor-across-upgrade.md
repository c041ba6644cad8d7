# A phrase cursor of 0.4.0 continued under other matching rules

**Found by** the independent tester of the search fixes, before any release had it.

**Cause.** The phrase fixes change which documents match, but only [sorted and prefix cursors](k29-cursors-of-earlier-releases.md) of
earlier releases expired.

**Fix.** So do those with `phrases` or `exclusions`. Their searches must start again after the upgrade.

**Test.** `CursorCodecTest.acceptsKeywordCursorsOfRelease030`.
