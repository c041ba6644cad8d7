# Bounded bursts on the controller's streams

One stream carries a node's cuts, its freshness proofs and the replies to its requests, and the leader fills all streams under one lock.
Whatever delays a broker's stream for 2 s makes its searches `too_stale`. Two kinds of traffic had no bound.

## Large replies

300 idle collections each read an empty page of changes from 8,500 cuts ago. Each read asked the controller for pages of 2,000 cuts. The
replies exceeded the stream's 4 MiB, the leader closed it, and the reconnected client sent all requests again. Another collection lost
16 of 121 searches, and its slowest write took 2.1 s.

The cause is not the feed: a client could request any number of large replies at once, and `GET /v1/status` could do the same. So
`ClientProtocol` keeps one request of each large kind in flight, also after a reconnection, and a page of cuts ends at 512 KiB.
The same load then cost no search, in one run on real processes.

| Option, not built | Why not |
|---|---|
| A larger send budget | A cut would wait behind even more bytes. |
| A separate RPC for old cuts | It needs its own leader discovery and relay, and the leader would still build 300 pages at once under its lock. |
| A limit on concurrent feed reads | It also delays reads that the broker answers from memory, and leaves the other requests unbounded. |
| Share one reply among equal requests | Real consumers have different positions. |

The cost: a node fetches one page of old cuts in each round trip to the controller, and a request that queues for 5 s fails as `unavailable`.

## Full views

A new leader, a newly chosen follower and each relayed stream sent the whole placement with its chains, and every manifest that the node
follows. The heartbeat already names the client's latest cut, so the view now has only the placement and manifests that changed after it.
The times of change are not stored. A member that starts from a snapshot assumes the snapshot's cut, which at worst sends too much.

The cluster of `NewLeaderViewsTest` has 444 nodes and 30 segments in each of 200 partitions, of which 20 were flushed since the last heartbeat.

| All views of a new leader | Before | After |
|---|--:|--:|
| Bytes | 61.2 MB | 3.9 MB |
| CPU to build and serialize them, 5 repetitions in one JVM on a busy machine | 161 to 282 ms | 24 to 65 ms |

`ControllerSimulationTest` compares every client's view with the committed state after each cut, through elections and lost connections.

## Placements

A changed placement went whole to every node, up to twice a second during repairs. A cut now refers to each unchanged assignment by its
previous index. One added replica in that cluster takes 917 bytes instead of 38,725, or 0.4 MB instead of 17 MB for all nodes.
