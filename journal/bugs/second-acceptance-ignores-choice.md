# A second accept-loss ignored a changed --older-documents

**Found** as a lead by the independent tester of the operator's tools. On a cluster whose indexer was down, `accept-loss --all` with
`delete` and then with `keep` printed "Accepted" both times.

**Cause.** The first acceptance decides, because an indexer may be applying it. The controller skipped the second without saying so.

**Fix.** The controller refuses the whole command if it contradicts an acceptance for which the choice matters, and names the choice in
effect. A new field of the command requests this check, so entries of earlier releases replay as they were first applied.

**Not chosen.** Letting the later choice win needs a fence on the indexer's edit, and would work only for the seconds before that edit.

**Test.** `DamageRecordsTest.rejectsAnAcceptanceThatChangesTheChoiceForOlderDocuments`.

**Cost.** While an acceptance is pending, `--all` with the other choice fails, and the other segments must be named.
