# A restarted reader served late (K43)

- **Found by** the developers' runs on several machines: alone on 2 cores, with TLS and S3, 4 of 9 restarts took 12.6 to 19 s.
- **Measured again** on one machine, without TLS or S3: a reader alone on 2 cores, under 1,200 changes/s, served after 4.5 to 5.5 s in four restarts.
  **The miss was not reproduced.**
- **Cause of a delay.** A reader served nothing until its synthetic warm-up had had 0.4 s of CPU time. That thread ran at nice 10, behind the compilers and the
  log's replay, for up to 20 s.
- **Fix.** A reader serves each partition once it has loaded. Brokers prefer other replicas until [its warm-up](r2-new-cluster.md) has ended.
  Four restarts then took 3.0 to 3.8 s.
- **Test.** `ReaderPoolTest.readerInItsLaneWarmUpIsOnlyALastResort`. No test in the build times a rejoin; `bench restart rejoin` does.
- **Cost.** A reader without a serving peer answers slowly for its first seconds, where it used to be unavailable.
- **Failed attempt.** Serving only after the new, longer warm-up took 6.3 to 7.7 s, even at nice 0.
