# Recurring short pauses refused every change without a deadline

**Found by** an independent tester, as a lead without a script. With a pause of 400 ms in every 700 ms, a request was charged all pauses since the first,
so after a few seconds every change without `commit_deadline_ts` got `unavailable`.

**Cause.** The broker's `PauseDetector` forgot a pause only after three consecutive ticks without one.

**Fix.** It forgets a pause after three such ticks, consecutive or not. The event loops have had the same time to read the requests that waited for it.
A process in which every tick follows a pause still refuses, because nothing shows that it has read its sockets.

**Cost.** None.

**Test.** `DelayGuardTest.recurringPausesDoNotAccumulate` failed without the fix.
