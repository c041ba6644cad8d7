# One call dropped two collections

**Found by** the independent tester of the clients. A broker that was paused during a `DELETE` answered `unavailable` although the
drop committed. The retry dropped the next collection of that name.

**Cause.** A timeout after the command was submitted was reported as a refusal.

**Fix.** The command has a commit deadline, which the controller enforces. Without a reply, the broker decides from its view:
success if it has the drop, `unavailable` if it has passed the deadline, and otherwise `commit_unknown`, which no client repeats.
I rejected making the clients read `created_ts` first, because that read needs readers and helps no other client.

**Cost.** A `DELETE` can now get 504 `commit_unknown` where it got 503.

**Tests.** `CollectionDropTest.dropWithoutAReplyIsRefusedOnlyAfterItsDeadline`, `CatalogTest.refusesADropAfterItsDeadline`.
