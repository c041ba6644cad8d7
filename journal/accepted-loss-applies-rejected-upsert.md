# `accept-loss` applied an upsert that its version had made void

**Found by** the independent tester of the operator's tools.

**Symptom.** A document had version 7, and version 3 arrived while its segment was lost. After the acceptance, the text of version 3 was live.

**Cause.** Versioned writes are not flushed during a loss. The acceptance removed the document's version, and they were then resolved against none.

**Fix.** If the log has such upserts, all below the recorded version, `LostKeys` lowers that version to the highest of them instead of removing it. They stay void,
and the document can be sent again, which keeping its version would prevent. The log of a newer damaged segment, which a second acceptance replays, counts too.

**Test.** `AcceptedLossTest.keepsAnUpsertWithAnOlderVersionVoid`.

**Cost.** Until the document is sent again, a scan lists it as a delete with that version. A version that only a lost rows file had is unknown, and voids nothing.
