# A moved reader was ready before any broker could reach it

**Found by** the independent tester of the clients (`reader_ready_before_brokers_reach_it`). A reader returned at a new address, and the brokers resolved the old one for 30 s. Its `/readyz` succeeded,
so the disruption budget let the other replica go, and all searches failed for 25 s.

**Cause.** Readiness covered only the connections that the reader opens itself.

**Fix.** A reader with partitions also needs a broker's stream, unless the placement lists no broker. That exception lets a whole cluster start in any order.

**What remains.** One broker suffices, because in a wide cluster not all of them connect to each reader, and one that is cut off must not block every eviction. Another broker's DNS cache can be older.

**Cost.** A field in the heartbeat. After the loss of all brokers, the readers are unready for `replica_timeout`.

**Test.** `NodeHealthTest.readerIsNotReadyWhileNoneOfTheRunningBrokersReachesIt`, which fails without the fix.
