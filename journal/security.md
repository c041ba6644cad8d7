# Credentials and the console

## Problem

A node off loopback needed only `--trust-network`. Whoever reached its RPC port could then read every document, append to the log,
or tell a Raft member to stop waiting for a peer. A help desk also needs keys that see one tenant. None of this may slow the
loopback cluster, or add a round trip to a query.

## Choices

Only the chosen designs were built. The alternatives were rejected by argument, and have no figures.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Node identity | One private authority; any certificate that it issued is a node. Clients still verify the server's host name. | A certificate for each role: readers hold the text and the object store's keys, so the roles' trust barely differs. A shared secret in a header: it needs TLS anyway. |
| Where TLS goes | The process's one gRPC server and its channels. Raft already runs over them, so there is no second listener to forget. | |
| Issuing certificates | Bouncy Castle. The JDK can parse certificates, but has no public API that signs one. | Running `keytool`: several JVM starts, and no PEM keys for other tools. |
| Where keys live | A file of hashes on each broker, polled every 200 ms. | The controller's log. It would make a revocation one step, but needs a bootstrap key, key routes and a state migration. This is the first thing to change if brokers become many. |
| Key hash | SHA-256 of 256 random bits. | A password hash only protects guessable secrets, and would need a cache on the query path. |
| Permissions | One table from operation to access and scope. An operation that it omits needs a cluster administrator. | A check in each handler: a new route would be open until somebody remembered it. |
| Pin ownership | The key's id is the end of the pin's id. The controller's state is unchanged, and old pins still work. | An owner field in the controller: a format change for the same result. |
| Cursors | Nothing new. They were already signed and bound to a collection, and the route checks the key. | Binding a cursor to its key would break paging across a key rotation. |

A damaged key file raises a conflict. Keeping the last good keys could keep a revoked one; dropping all keys would turn an `scp` in
progress into an outage. So a broker applies a file once two polls agree, ignores only the invalid lines, and the hash is the last
field, so that no truncated line is valid.

A wrong host name in a certificate would show up as a node that never becomes ready. The JDK's host name matcher is not public, so
instead of copying it a node calls its own port at start-up. That one handshake checks the name, the expiry, the authority and the
key with the code that its peers use.

`Origin` and `Host` checks already stopped cross-origin writes and DNS rebinding. A cross-origin `GET` from an image or a `no-cors`
fetch has no `Origin`: its page could not read the answer, but the broker did the work and the page could time it. `Sec-Fetch-Site`
closes that, and the browser test sends these requests from Chromium.

## What TLS costs

AES-GCM runs at gigabytes a second on one core, so the tens of kilobytes of a query should cost some microseconds. The measured cost
is far higher, so it must be fixed work for each message; it was not profiled.

Two clusters from `cluster up --partitions 2`, one with `--credentials`, ran at the same time on 24 shared AMD EPYC vCPUs that other
jobs loaded heavily. Each got `bench run --rate 300` on 100,000 documents, with 600 document changes a second, in 60 s trials.
Figures are core-ms for each query, and include the writes and the idle work.

| Trial | Broker | Controller and log | Keyword readers | Vector readers | All nodes | Added |
|---|---|---|---|---|---|---|
| 1, cold | 3.65 / 5.17 | 2.47 / 2.62 | 2.22 / 2.56 | 1.82 / 2.11 | 10.60 / 13.04 | 23% |
| 2 | 2.24 / 2.70 | 2.38 / 2.55 | 1.24 / 1.39 | 1.14 / 1.25 | 7.19 / 8.12 | 13% |
| 3 | 2.25 / 2.64 | 2.43 / 2.59 | 1.30 / 1.44 | 1.23 / 1.30 | 7.54 / 8.41 | 12% |
| 4 | 2.57 / 3.11 | 2.77 / 3.07 | 1.43 / 1.63 | 1.26 / 1.43 | 8.58 / 9.64 | 12% |
| 5 | 2.63 / 3.20 | 2.92 / 3.15 | 1.56 / 1.73 | 1.38 / 1.52 | 8.87 / 9.88 | 11% |

Each cell is without / with credentials. Both clusters failed the latency gates in the cold trial, and both failed `vector_recall`
in trial 4, which had only 20 samples a class. The cold trial differs most: the cluster with credentials failed 1,309 of 19,286
queries, and the other 166. The warm median latency rose by 0.3 to 0.6 ms. The cost at saturation, where messages are batched, was not measured.

## Across hosts

Five nodes and a client ran in six network namespaces on one bridge. A node without credentials, and one whose certificate lacked
its address, both refused to start. `verify` found no violation over HTTPS, before and after the authority was replaced in three
rolling restarts. The old node certificate was then refused, and so was TLS 1.1 on the public port.

## Console

The three lists are three searches: the first that succeeds fixes `snapshot_ts` for the others. One deep hybrid page would also
contain both lanes' ranks, but would fetch up to 200 documents, and would show nothing while one lane is down.

There is no framework and no bundler, so the build needs no Node.js, and the served files are the checked ones.

## What went wrong

- The first unit tests of the alert rules passed "no alert fires" because they loaded no samples: `promtool` 2.42 needs an explicit
  `interval`. The test that expects every alert to fire exposed it, and the healthy case now asserts that its samples exist.
- conda-forge's `prometheus` package has no `promtool`; Debian's has.
