# A drop was acknowledged although a reindex had kept the collection

**Found by** the independent tester of `reindex` (`drop_acknowledged_across_reindex`). A `DELETE` that missed its deadline during a switch returned `dropped_ts`,
and all documents remained.

**Cause.** Without a successful reply, the broker took any drop of the id as its own. A publication drops its predecessor too.

**Fix.** A drop in the controller's state says whether a publication caused it. In that case the broker resolves the name again. I rejected comparing the name's
`published_ts` with the drop: that fails after a second switch, and would drop two collections if a drop and a publication share a cut.

**Cost.** One field of `CollectionDrop`.

**Test.** `CollectionDropTest.dropWithoutAReplyTakesNoSwitchOfTheNameForItsOwnEffect`.
