# A stop was not announced to slow calls

**Found by** the independent tester of the clients. A call that began before SIGTERM and ended after the drain had no
`Tidemark-Stopping`. The next write on its connection got no response.

**Cause.** The header was decided when the request arrived.

**Fix.** It is decided when the response is sent, at no cost. An idle connection also [gets a
refusal](k58-write-as-port-closes.md) before it is closed.

**Test.** `BrokerShutdownTest.answersAWriteThatOutlastsTheListenersGracePeriod`.
