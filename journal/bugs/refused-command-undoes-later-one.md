# A request that got 503 committed seconds later

**Found by** the independent tester of the earlier leads (`refused_command_undoes_later_one`). After 6 s of packet loss from one broker, its
refused requests recreated a dropped collection, restored a released pin, paused indexing again and undid `set-replicas`.

**Cause.** The sender gave up after 5 s, TCP delivered the command later, and the controller accepted it for 30 s. Only drops and replacements had a deadline.

**Fix.** Three rules, for all commands of all roles:

- The controller's client gives each command a deadline when it first sends it, and the cut enforces that deadline.
- A command that was sent and not answered fails with `commit_unknown` and its deadline. Every other failure is a true refusal. The client holds its later
  commands until the view has passed that deadline, so an indexer's abandoned command cannot overtake its next one either.
- A broker waits for a fresh cut before it sends a command. One that is cut off has then sent nothing, and its 503 is true and retryable.

Two more refusals were false. A skip of the timestamps expired the stored outcomes, so a retransmission of a committed command was refused; outcomes now age by
running time. `set-replicas` and `replace-member` answered 503 if the status that they read after their commit failed.

**Rejected.** A deadline without the fresh cut: the broker cannot see that it has passed while it is cut off, so every outage would give `commit_unknown`.

**Cost.** A creation, a pin or an operator's change takes two cuts instead of one. It can get 504 `commit_unknown` where it got 503. `Command` has a new
field; entries without it replay as before.

**Tests.** `TimingSimulationTest` (`FailedCommandsCommitOnlyAsReported`; its seeds did not catch a missing hold of later commands), `AbandonedCommandTest`,
`LateRequestTest.aCommandIsRefusedOnlyIfItCannotCommit`, `TimestampSkipTest.aCommandKeepsItsOutcomeAcrossASkip`.
