# One isolated broker stalled an import

**Found by** the independent tester of the clients (`cut_off_broker_stalls_import`). With two brokers, no row committed in 613 s.

**Cause.** Any response counted as health. The rotation sent each first attempt to the isolated broker, which used up the write's
deadline before it refused.

**Fix.** After a 503 or 504, both clients prefer other brokers for ten times as long as that response took, or until it answers with
200. A fixed period would be too short for a call of 30 s, and would unbalance the load after every quick refusal.

**Cost.** After an outage of the whole cluster, a client may use fewer brokers for that period. The first call to an isolated broker
still waits for its timeout.

**Tests.** `TidemarkClientTest.avoidsABrokerThatRefusesSlowly`, `test_avoids_broker_that_refuses_slowly` in `test_transport.py`.
