# Cursors of 0.3.0 continued under changed rules

**Found by** the developers: the changelog of 0.4.0 told users to start sorted searches again, and nothing enforced that.

**Symptom.** Release 0.4.0 sorts strings and booleans, which 0.3.0 treated as missing, and a prefix matches more words. A cursor of 0.3.0 was accepted, so
its next page could skip or repeat hits. A hybrid cursor was already safe, because it has a digest of the fused list.

**Cause.** A cursor did not say which release had issued it.

**Fix.** New cursors have a revision flag. A sorted or prefix search with an older cursor gets `cursor_expired`. Expiring all older cursors was
tried first, and dropped because the others continue correctly.

**Test.** `UpgradeTest` replays the second page of each search and scan that 0.4.0 recorded, and expects the same page or, with `sort`, the refusal.

**Cost.** Sorted and prefix cursors of 0.4.0 expire too, because they look like those of 0.3.0.
