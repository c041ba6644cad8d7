# `dev` dropped its requests at SIGTERM

`dev_stop_leaves_writes_unanswered`. **Found by** an independent tester. At an orderly stop, every write in flight ended with `no_response`, and an `import` stopped.

**Cause.** A standalone node registered no shutdown hook, because it has no replica to hand its work to. A broker's hook serves its clients, though.

**Fix.** The broker's hook is always registered. The other roles of `dev` keep serving until it ends.

**Cost.** `dev` takes 2 s longer to stop, plus the time of its requests in flight.

**Test.** `DevCommandTest.finishesItsRequestsAfterSigterm`.
