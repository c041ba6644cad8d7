# The console labelled old results "Latest" during an outage

**Found by** the independent tester of the clients. With a paused broker, the badge also stayed "Healthy" for 15 s. Two leads were of the same
kind: "Healthy" with the only indexer drained and dead, and "revoked" for a key that worked again.

**Cause.** The page changed only when a poll ended. It ignored every drained node, and stopped polling for good after a 401.

**Fix.** The age has its own timer, and the badge says so when a poll takes 3 s. A drained node counts while no live node has its role. Any
accepted request resumes the polling.

**Tests.** Three in `console/tests/states.test.js`.

**Cost.** On a link on which each poll takes over 3 s, the figures appear only between polls.
