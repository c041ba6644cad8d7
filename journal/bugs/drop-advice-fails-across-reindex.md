# The check after an unconfirmed drop was wrong across a reindex

**Found by** the independent tester of the leads (`drop_advice_fails_across_reindex`). The manual said to repeat a `DELETE` only if `GET` shows the same `created_ts`.
After a reindex it did not, so the caller left the collection in place.

**Cause.** No field of a collection survived the switch.

**Fix.** A reindex keeps the API's `created_ts`, so existing programs are right, and the new [`identity_ts`](../collection-identity.md), which the manual now uses.

**Cost.** `created_ts` no longer shows a reindex; `published_ts` does.

**Tests.** `PublicationsTest.reindexKeepsTheIdentityAndAnotherNameChangesIt`, `CollectionReplacementTest.reindexedCollectionShowsTheTimestampsOfItsOriginal`.
