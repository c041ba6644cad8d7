# A repair after an accepted loss deleted intact documents

**Found.** The independent tester of the operator's tools lost the `text` file of an old segment and the `vec` file of a newer one
with 500 patched documents. After the first loss was accepted, none of the 500 remained.

**Cause.** The repair tried the log first, and a failure there ended the attempt. Once the loss was applied, the replay succeeded:
its patches found no documents, and the result was committed as a loss that nobody had accepted.

**Fix.** A source that cannot be used yields to the next one. The manifest records each loss with its collections, and a replay is
refused at the first patch or versioned operation that was flushed before one. If nothing else applies, the segment is listed as
lost, and its acceptance replays what the log still can.

**Test.** `AcceptedLossTest.rebuildsPatchedDocumentsFromIntactFilesWhenTheirUpsertsAreLost` and
`replaysPatchesOfLostDocumentsOnlyAfterAnotherAcceptance`.

**Cost.** An operator may have to run `accept-loss` twice, even if the replay would have lost nothing.

**Failed attempt.** The first version still preferred the log to a stored ancestor, so the new refusal turned a repairable merge
into a loss. `completesACopyFromAfterALossWithoutReplayingEarlierPatches` showed that. Stored ancestors now come first.
