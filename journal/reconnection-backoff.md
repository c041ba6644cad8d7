# Reconnection backs off with the length of the outage

Every retry reset gRPC's backoff, so a broker opened 5 connections a second to each failed reader, each with a DNS lookup. With 200
readers down that is 1,000 a second, which is all that EC2 allows an interface.

| Option | Finding |
|---|---|
| gRPC's own backoff | It starts at 1 s and grows to 2 minutes, so a node would miss the 10 s in which it must rejoin. |
| Reset at a fixed interval | Either too slow for a quick restart, or too fast for a lost zone. |
| **Reset after a tenth of the outage so far, and at least every 4 s** | A restart of 5 s waits at most 0.5 s longer. gRPC adds two attempts between resets, so a long outage costs 0.75 connections a second, with gaps of at most about 2 s (calculated). |

Starting nodes poll the controllers for the cluster id in the same way: after a twentieth of their wait, from 50 ms to 1 s, with jitter.
They take the object store's binding from their view, and no longer fetch the whole status for it.
