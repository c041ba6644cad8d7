# Build under a hidden name, then publish at one timestamp

## Problem

`recover` wrote under the final name. An interrupted run served part of a collection, and a feed consumer of the lost cluster continued
in the new one with status 200 and kept a write that the recovery had lost. A bulk load and a reindex need the same step: fill a
collection that nobody sees, and switch to it.

## Decision

A hidden collection is an ordinary collection with a lease and a generated name, `tickets~` and 16 hexadecimal digits. `PublishCollection`
changes its name at the cut's timestamp P, and drops the predecessor in the same command. The id stays, so no row moves.

The invariant: **a request acts on a collection only at timestamps at which that collection has the name that the request used.**

| Request | What enforces it |
|---|---|
| Read | After choosing T, the broker checks that its view, which includes T, still binds the name as before, and that T is at least P. A fresh read's floor includes P. |
| Write to the predecessor | Void after P, as after any drop. The broker resolves the name again. |
| Write to the source's name | A record carries the `published_ts` that its broker saw, and every consumer voids it after a later publication. |
| Patch | A size check from before P read the predecessor's documents, so the broker repeats it. |
| Drop, second publication | The command names the id and the expected name. |
| Feed | Refuses every position below P. |

## Options

Nothing here was timed; the choices follow from the cases that each option gets wrong.

| Option | Why not |
|---|---|
| Aliases, as in Elasticsearch | A second namespace for keys, purges and listings. An alias still needs a history to refuse old snapshots. |
| Separate routes that address a hidden id | Every route and client call would exist twice. With a name, writes, scans, feeds and batches work unchanged. |
| The id in the hidden name | Another cluster assigns the same ids, so a builder with a wrong URL would write into someone else's build. |
| Set `created_ts` to P | Damage records use `created_ts` to decide whether an old segment can hold the collection's rows. |
| Only set `predecessor_dropped_ts` to P | It exempts `after_ts=0`, and does not raise a fresh read's floor: a read just after P would get 410 for a snapshot that it never asked for. |
| Serve the build's writes to a feed from 0 | The first page would end below P, where the next request must be refused. A bulk load has no records at all. |
| Tie the build to the builder's connection | Builders use HTTP and change brokers. A lease in the controller's state also survives elections. |

**A wrong guess.** I first thought that a rename needs nothing in the log, because the id stays valid. But a user who rebuilds daily runs
`replace` from `next`, creates `next` again, and writes to it. A broker whose view is a moment old would acknowledge that write into the
published collection, and a `DELETE next` would drop it. Hence the record's `published_ts` and the name in `DropCollection`. Views keep all
recent publications of a collection, not only the last: a record that the first one voided must stay void after the second.

**Positions from another cluster** are refused because they are below P. That rests on the wall clocks, and fails if the old cluster's
ran ahead or it still runs. A position with the feed's `epoch_id` names its history, and does not depend on clocks.

## Evidence

`ReplaceTest` checks every search against the acknowledged writes while a name is replaced 16 times. One longer run on real processes made
620 replacements in 5 minutes, with 17 kills and 28 pauses of nodes, and 19,392 acknowledged writes to the name and to a reused source name.
All 23,880 searches and 7,238 states of a feed consumer had exactly the expected ids. No search was refused.

## How later features fit

**Bulk load.** Create the hidden collection, and hold the lease and an upload attempt. An attach command adds the segments; an ended
lease drops the collection, and the ordinary erasure removes them. No read of the name can have a snapshot below P, and the feed already
refuses 0. Readers install manifests asynchronously, so the attach must store its timestamp in the collection, and a replica must not
report that collection as applied beyond it until it has installed the manifest. `replace` already waits for both lanes.

**Reindex.** Its publication has [one more condition](reindex.md): the predecessor has no record that the builder has not copied.
