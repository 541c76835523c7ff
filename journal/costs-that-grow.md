# Costs that grow with the cluster, and overload

**A proposal.** [Overload](overload.md) has been mended since, and so have [the leader's heartbeats and catalogs](strain.md). Marks are as in [epochs](epochs.md). None of these parts needs another, or needs epochs, unless it says so.

## The problem
| nodes, on 0.5 (*measured*, once each, on eight cores) | 8 | 32 | 100 | target |
|---|--:|--:|--:|---|
| one update, CPU s in all | 0.16 | 0.66 | 4.4 | on 100, at most 4 times that on 8 |
| a small night, CPU s for each node | 0.25 | 0.34 | 0.71 | 1.5 times |
| connections of a node | 41 | 152 | 563 | two for each peer |
| threads of a node in a first run | 37 | 86 | | under 64 on 200 nodes |

With 4,096 partitions in place of 32, an update costs 5 times as much, and a grouped join 78 times.

Release 0.6 misses all four. These are from `benchmarks.failures --scene growth --sizes 8 32 100` at 8ee6482d, once, with a `fast` build on six cores of a busy machine. Its counts include a node's child processes and all their sockets, so they are not those above.

| nodes | 8 | 32 | 100 |
|---|--:|--:|--:|
| one update, CPU s in all | 0.14 | 0.73 | 5.0 |
| a small night, CPU s for each node | 0.27 | 0.39 | 0.56 |
| sockets of a node for each peer | 13.6 | 9.2 | 8.0 |
| the most threads of a node in a first run | 42 | 90 | 425 |

## A small update
An addition has 11 exchanges and a deletion 22, and each wakes every process. The target leaves about 5 ms for each of 100 nodes, in all.

| option | messages for an exchange on 96 nodes | |
|---|--:|---|
| the grid, as now | 1,728 | |
| [a tree](fewer-exchanges.md#not-built) | 190 | Every worker still runs every step, which is 13 ms a node on eight (*measured*, with the node's other work). So it stays linear, and misses. |
| Wake a worker when a message first comes for it. | few | It would have to enter the loop in the middle of a round, without the sums that it has missed. |
| **One process owns all partitions, and reads their blocks from their homes.** | none | Proposed. |

A small change becomes an attempt with one member. The engine is that of `tessera reason`, so termination needs no new argument. Only the homes whose blocks are read or written hear of it.

- `store/blocks` gets a third source beside memory and files: a call to a holder. Blocks have checksums and never change, so they can be cached until a purge.
- Partitions are opened when they are first read. A step must then cost what its delta costs, and not loop over all partitions. That is also the cure for 4,096 partitions, and most of the work.
- The member is the same node from one update to the next, and not the leader, so it keeps its `Tables` and its cache. After a night it needs the tables again. If it was a member of that night, it has them.
- New segments go to their partitions' homes, and the checkpoint is an ordinary one. Today a change's holders must be participants, and its owner a home. Both rules go.
- After some thousands of remote reads (*guess*), or at any step that scans a predicate everywhere, it gives up, and all members begin again. One triple of schema can change half the closure.

**The risk is latency:** each cold read is a round trip, one after another. Before building, count the distinct blocks and partitions that one addition and one deletion read, in one process with 4,096 partitions. Over about 200 reads, they have to be batched first.

What then stays linear is outside the engine (*read*). An update has eight commits, and each is relayed to every node. `keep_warm` has every node open every version. A node that an entry does not concern can take entries in batches, or when a read needs them, and warm a version only if it has had reads lately.

## Threads
Timely has two threads for each peer, and a first run connects all to all: 398 threads on 200 nodes. The function that would let one loop serve its queues, `zero_copy::allocator::new_vector`, is private, and `Allocator` is a closed enum (*read*, 0.32.0).

| option | the dataflow's threads on 200 nodes | |
|---|--:|---|
| the grid for first runs too | 54 | With some 25 others it misses 64, and every byte crosses twice. |
| a grid of three dimensions | 30 | Every byte crosses three times. |
| **Have timely make that function public.** | 2 | One word, but it needs their release, or a fork. |
| Routers speak their own frames, and timely works only within a process. | 2 | Between routers timely gives only ordered packets and the least of the senders' times, which is about a hundred lines. `cork` and the panics would go, and the tally would still check it. |

The last is the simplest, and would make [a change of epoch](epochs.md#a-change-of-epoch) simpler too. But it gives up that timely moves the data and tracks progress between machines, which has been a fixed point of the design. That should be decided before links are rebuilt for epochs.
The engine cannot tell the last two apart. Files: `engine/dataflow/{router,transport,cork}`, `engine/worker/launch`, `run/child/sockets`.

## Connections
Small calls have [shared a connection](late-peers.md) since 0.7, by another design than this one.

A connection carries one call at a time, and the pool keeps up to 32 for each peer and lane, in each direction. Multiplex the calls on one connection for each lane and *pair* of nodes, with a library that has a window for each stream, such as `yamux`, where either end may open one.
That gives two for each peer. The urgent lane keeps its own, [for the same reason as now](busy-nodes.md). The dataflow's link is a third, so the target is met only for the node's own process, or if urgent connections are kept only to voters and partners.

A copy of a file then shares a socket with look-ups, so its frames must be small and the socket's queue short (`TCP_NOTSENT_LOWAT`). A lost packet delays all calls to that peer, so run the tests of lossy links first. `Addressee` is checked for each call, as now. Files: `peer/{pool,network,serve,wire,channel}`.

A query should also send one request to each node, and not one for each partition. We take that to be the join's factor of 78 (*guess*: no profile was taken).

## Overload
A look-up waits in a queue without a limit, and is refused after 2 s (`read/admission`). So under overload each answer is 2 s late, and each refusal has already cost a connection, a parse of the request and a line of the audit log.

- If the queue has not been empty for 100 ms, refuse at once what would have to wait over 10 ms. A burst still gets its 2 s. Do it for each sender, so that `Gate` stays fair, and as early in the request as the sender is known.
- Owners serve requests of admitted queries before the node admits new ones, so no work is done for a query that then fails.
- A worker is one thread among up to 128 of look-ups. While a run is open, cut the gate's budget by how long the workers are ready and do not run, until they have a third of the core.

**The two targets conflict during a night.** If reads keep 85% of the cores, a night that needs them all takes over six times as long, and not three. Both can hold only if look-ups get cheaper under load, or the night mostly waits. Report both figures for the same seconds, as the benchmark does.

## Not designed here
The leader's reports and catalogs at 1,000 machines, the limit of 16 million terms, and a restart with a majority. With [owners apart from homes](epochs.md#owners-apart-from-homes), the leader of a large cluster can simply own nothing.
