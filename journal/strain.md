# Strain: 200 nodes that are short of CPU

## The problem
200 nodes on five cores published nothing, and `busy::a_new_leader_takes_the_attempt_over_wherever_the_last_has_stopped` once lost its leader while other tests had the cores.

We expected verdicts of "too slow", as in 0.5. [Relief](epochs.md) had already ended those: 100 nodes on five cores published an update and a night in one attempt each. With 200, the logs of four minutes had
one such verdict and **16 leaders**, most of them while no run was open. A change of one node's drain took two seconds.

The leader sends 800 heartbeats a second, answers 400 pings, and has 2,000 timers for silence. Raft's own heartbeats wait in the same queue, on a fortieth of a core. Every limit that is then missed makes more work:
a relay that is late has the leader push to its nodes, a call that times out closes that peer's connections, and a new leader starts over with all. In a run, each member whose round takes over a second also makes 64 checks a second.

## Options
| | |
|---|---|
| Longer limits for all. | A dead leader would cost more on every healthy cluster, and a denser host would outgrow them again. |
| A third runtime, for Raft alone. | It spares the leader's queue, but not its share of the core. The chatter stays. |
| Heartbeats along the relays' tree. | The leader's work is constant, but a node's silence may then be its relay's. |
| **Pauses and limits that follow the measured delay,** like the local health of Lifeguard. | Built. The load falls as the patience grows. |

Each process times how long its own ready tasks wait, for a core and in the urgent runtime's queue. Its *strain* is the longest recent delay over 120 ms, between 1 and 8, and halves in ten seconds.
The leader sends its own with each heartbeat, or the median node's if that is more. The strain multiplies every call's time limit, the pauses of heartbeats, pings and checks, and the silence after which a voter stands or a node is down.
A process that is stopped does not wait for a core, so a pause, a cut and a crash are noticed as soon as before.

Two costs that grew with the nodes went too:
- Past 128 nodes, those that do not vote get their heartbeats less often, in proportion. So the leader sends about 530 a second and answers 270 pings, however many nodes there are.
- Each node asked every partition for the sizes of its hubs after each version, which is 40,000 calls on 200 nodes. Past 16 nodes, only those do that have had a query since the last version.

The three were not timed apart. [Another entry](earlier-figures.md#a-night-under-failures) has the figures.
The test's lost leader was not reproduced. We take it to have been such an election, since nothing else passes the lead on when all nodes wait for cores alike.

## What it costs
On a crowded cluster a silent node or leader is given up as much as eight times later. Among 200 healthy nodes a silent one that does not vote is down after 1.6 to 4.7 s, and among 1,000 after 8 to 23 s, in place of 1 to 3.
A calm night of five nodes took 0.9 to 1.5 s with this and [shedding](overload.md), and 0.9 to 1.6 s without, six times each in turn on a busy machine.
A process that has died still breaks its attempt at once.

## The leader at 1,000 machines
A restart would have had it send its catalog of about 155 MB to each node: 155 GB. Now a node that has just got one is a *donor* (`consensus/leader/donors`). While the leader's four turns are taken, its heartbeat
tells the next node to fetch from a donor, so the senders double. In a test of that schedule with 1,000 nodes the leader sends at most 40, which is 6 GB, in ten turns in place of 250. Each node still lists every chunk.

| what the leader does, *counted from the code* | 200 nodes | 1,000 before | 1,000 |
|---|--:|--:|--:|
| heartbeats and pings a second | 800 | 6,000 | 800 |
| reports of growth a second, in a run | 260 | 2,000 | 500 |
| reports of a saved round | 200 | 1,000 | 1,000 |

So only the members' reports still grow with the nodes. No cluster of over 200 nodes was run.

## Not built
- **Fewer threads and connections.** Timely starts two threads for each peer, and [cannot be made to share them](costs-that-grow.md#threads) without taking the links from it. Two connections for each peer need calls to be multiplexed.
- **The limit of 16 million terms** holds only for an IRI that is a predicate, since its number must fit the 37 bits of a hidden predicate. To lift it, predicates need numbers of their own, which changes the stored ids.
