# Slow links from one leading node kept all readers stale

**Found by** the independent tester of the core. With 350 kbit/s from the node that led the controller and the log shard, and 1 Mbit/s of
writes, every search got `too_stale` for 7 to 10 s.

**Cause.** Pages and cuts arrived steadily but ever later. `LeaderRelay` and `ShardReader` detected only silence.

**Fix.** Late cuts acknowledge [pings](stalled-requests-to-controller-not-relayed.md) late, so the node gets current cuts through a relay.
`MemberHealth` adds up, for each log node, how long one scan waits for entries whose cuts it already has. From 450 ms, over at least two
pages, the scanner avoids that node for 10 s. It moves only to a member that is not suspected itself, so it still finishes large pages if
all links are slow.

**Cost.** The scanner tries the slow leader again every 10 s, and falls behind until it detects that again. A consumer that waits for the
network while it catches up may leave a healthy member, each at most once in 10 s.

**Tests.** `MemberHealthTest.scannerLeavesNodeThatIsSlowerThanTheCuts` and
`ControllerClusterTest.requestIsRelayedIfCutsArriveSteadilyButLate`. Two more tests in `MemberHealthTest` bound the number of switches.
