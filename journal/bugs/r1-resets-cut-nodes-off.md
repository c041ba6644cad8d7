# A few TCP resets cut nodes off after the fault had ended

**Found by** the independent tester of faults. With 3% of the packets answered by a reset, a controller and the indexer were still not
alive 60 s after the fault, and nothing flushed.

**Cause,** from the code: a reset that replaces the server's first packet reaches only the server. The client's preface is already
acknowledged, so it waits for the handshake as [after a power cycle](power-cycled-node-never-rejoins.md). That entry has the fix and
the test.

**Checked again** with five seeds of 40 s on three cores. Every node recovered, and no write was lost and no answer wrong. The runs showed
[late responses to large writes](large-write-answered-after-timeout.md).
