# An idle connection was charged a pause that no request had waited for

**Found by** the independent tester of the brokers' fixes (`idle_connection_inherits_pause`), in the unreleased fix of [pipelined changes](closed-pipeline-starts-write.md).
After a chunked body of 9 kB, a keep-alive connection's next write got 503 for a pause of the broker that had ended seconds earlier.

**Cause.** A full body buffer stopped the reading of the socket. If the same read also completed the body, nothing resumed it before the response. The connection then
counted as one whose next request may have waited unread.

**Fix.** Every part of a body sets the reading from the buffer's present state, so a complete body always leaves it on.

**Cost.** None.

**Test.** `PipelinedChangeTest.anIdleConnectionDoesNotInheritAPauseAfterAFullBuffer`.
