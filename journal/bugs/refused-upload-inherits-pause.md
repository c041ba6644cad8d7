# After a refused upload, an idle connection was charged a later pause

**Found by** the independent tester of the third fixes (`refused_upload_inherits_pause`), as a case that [an earlier fix](idle-connection-inherits-pause.md) missed. It was never released. The broker refused a request before it had read
its large body. The connection's next write got 503 for a pause that had ended seconds earlier.

**Cause.** The unread body stopped the polling of the socket, so the next request counted as one that may have waited behind it, however much later it came.

**Fix.** That state ends if no request has arrived 1 s after the body was discarded.

**Rejected.** Ending it with the body's last byte. A request behind the body can still be in the client's buffer then.

**Cost.** One timer for each such refusal.

**Test.** `PipelinedChangeTest.anIdleConnectionDoesNotInheritAPauseAfterARefusedUpload`.
