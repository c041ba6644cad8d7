# Stalled HTTP clients

## Problem

In 0.3.0, five clients that stopped reading a 30 MB response, or eleven stalled uploads, held a broker's request memory for ever.
Helidon 4.5.0 reads and writes a blocking `SocketChannel`, which has no timeout. Its source shows two more problems of the kind:

- After any exception from `accept`, the listener thread closes the port and then waits for its own end. No callback runs, and
  `isRunning` stays true.
- At `maxTcpConnections` it stops accepting, so one client that leaks silent connections locks out all others.

## Options

| Option | Result |
|---|---|
| A fixed timeout for each transfer | 60 s suits a slow link, but refuses other collections' reads for those 60 s, which breaks P11. 1 s cuts off ordinary slow links. |
| Reserve upload memory as the bytes arrive | Does nothing for responses, and half-read bodies can fill the budget and block each other. |
| A separate budget for uploads | Stalled readers still block other readers. |
| **Disconnect a slow client only while another request needs its memory or connection** | Chosen. Without contention only 60 s of silence ends a transfer. |

The first three were rejected by reasoning and not built.

The memory queue was first in, first out, so a read of 1 MB waited behind every stalled upload. A reservation now must leave its own
size free, up to a quarter of the budget, and waiters have no order. A smaller request therefore passes at once. The cost: the
largest requests can wait their full 5 s while smaller ones keep over an eighth of the budget.

The port is supervised by trying to bind it once a second, which succeeds only if the listener is gone. Exiting would be simpler,
but `cluster up` restarts nothing, and a shortage of file descriptors passes. Parsing Helidon's log would depend on its wording.
`StalledClientTest` lowers a running broker's descriptor limit to cause the failure.
