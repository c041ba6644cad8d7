# `accept-loss` applied an upsert that its version had made void

**Found by** the independent tester of the operator's tools.

**Symptom.** A document had version 7, and version 3 arrived while its segment was lost. After the acceptance, the text of version 3 was live.

**Cause.** Versioned writes are not flushed during a loss. The acceptance removed the document's version, and they were then resolved against none.

**Fix.** If the log has such upserts, all below the recorded version, `LostKeys` lowers that version to the highest of them instead of removing it. They stay void,
and the document can be sent again, which keeping its version would prevent. The log of a newer damaged segment, which a second acceptance replays, counts too.

**Test.** `AcceptedLossTest.keepsAnUpsertWithAnOlderVersionVoid`.

**Cost.** Until the document is sent again, a scan lists it as a delete with that version. A version that only a lost rows file had is unknown, and voids nothing.

**An equal version applies.** The independent tester of the restore fixes sent the recorded version 7 during the loss, and it was live after the acceptance, although
the manual said that every void upsert stays void. That upsert is the documented way to send the lost document again. To keep it void, the id would have to keep version 7,
which would void every later copy too. We corrected the manual, and changed no code. If the lost segment had an unversioned edit, the text from before that edit returns.
