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

## Responses that grow

A response reserves memory as its documents arrive. Twenty searches with 30 MB responses, on a 448 MiB heap, each took a part of the
budget and waited for more: all 20 got `overloaded`, after 20 s. None was transferring, so the monitor had nobody to disconnect. And one
reservation had no upper bound: 1,000 hits with `explain` for 8,192 tokens and 20 snippets ended the broker.

| Option | Result |
|---|---|
| Reserve the 64 MiB maximum at once | One response of over 128 KiB at a time. Not built. |
| Refuse one waiter when all holders wait | Refuses requests that could run in turn. Not built. |
| **One request at a time may use a second budget** | Chosen. All 20 succeed, in 3.3 s on a busy machine. A request beyond that budget and five eighths of the first is refused. |

A read's wait for memory now ends at its `timeout_ms`; with 1,000 it had taken 5.2 s. A score term is kept in 8 bytes until it is serialized.
