# A `min_ts` refusal arrived after `timeout_ms` (K55)

- **Found by** the developers' runs on several machines: just after a broker's restart, a refusal with `timeout_ms` 300 took up to 1,174 ms, connecting included.
- **Measured again** with a broker on 2 cores, without TLS, and 8 clients from the moment that its port opened. The slowest of 40 refusals took 375 and 369 ms in two restarts.
- **Cause.** The first search and the first refusal loaded their classes, partly before the timeout had started and after it had ended.
- **Fix.** Before it opens its port, a broker sends itself [searches and one such refusal](r2-new-cluster.md), over TLS if it has credentials.
  The slowest refusals then took 309 and 311 ms.
- **Test.** `WarmUpTest.anEmptyClusterIsReadyOnlyAfterItsWarmReadersHaveAnsweredSearches` checks the warm-up. No test bounds the milliseconds.
- **Cost.** The port opened after 5.5 to 7.6 s, against 5.2 and 5.4 s.
- **Not covered.** A broker whose cluster cannot serve opens its port after 3 s without this warm-up, and fails `/readyz`.
