# Being late must make no more work

## The problem
[On 200 machines](two-hundred-machines.md), 0.6 stood still for minutes with no fault: rounds of 0.35 s waited 120 s, and 5,664 of the first 9,000 small queries failed.
The stuck leader's profile was led by the arithmetic of P-384. A review of 0.6 found the loop, and showed it on 48 local nodes:

1. A connection carried one call at a time, so each call that overlapped another needed a TLS handshake, on the thread that was already late.
2. A time-out closed all idle connections to that peer. The retry dialled anew, and its limit included the handshake.
3. A dial ended with its caller. So the peer did handshakes for callers that had left, and their requests were never sent.

## The options
| | what it mends | why not, or not alone |
|---|---|---|
| X25519 in place of P-384 | the cost of a handshake | It moves the cliff. Done all the same: one line. |
| One call to a connection, with bounded dials that outlive their callers | 2 and 3 | A call that is given up still blocks its connection, so a late peer still needs more of them. And a burst of 32 calls would wait for 32 handshakes in a row. |
| `h2` or `yamux` for all calls, as [proposed](costs-that-grow.md#connections) | all three | A request that waits for its quota would hold a window of memory for each stream, where today it waits in its socket. All copies to a peer would share one core for TLS, and one lost packet. On a link with a wrong MTU, one large ping would block the heartbeats behind it. |
| **Small calls share one connection, and a large request has one to itself.** | all three | Chosen. Calls are whole messages, and a caller always takes its whole reply, so no windows are needed. Quotas, the throttle and the tests of MTUs keep their meaning. |

Only the first and the last were built. *Large* is over 64 KiB, or a read of a file. In the urgent lane it is over 1,200 bytes, so that heartbeats never queue behind more than a packet.
Both kinds speak one protocol: requests have numbers, and replies come in pieces of 64 KiB that take turns.

## Telling a late peer from a dead connection
This was the hard part. To close a connection at each time-out was wasteful, but it did one good thing: after a cut, TCP retries ever more seldom, and a new connection works at once.

| test | verdict |
|---|---|
| `TCP_USER_TIMEOUT` | It kills the connection with all its calls, so a cut of 3 s would end a task of ten minutes. It also fires on a full window. |
| Dial a second connection, and keep whichever speaks first | One handshake for each peer each time that it is late: the old loop, only slower. |
| Bytes that are not acknowledged (`TIOCOUTQ`) | Built first, and dropped before it ran. A late process's kernel delays its acknowledgements, and the test comes just after the word that a caller has left. So it would have condemned exactly the late peers. |
| **Unanswered retransmissions (`TCP_INFO`)** | Chosen. The kernel of a late or paused process still acknowledges, and a cut link does not. No library that we use reads it, so it takes one `unsafe` call. |

A caller that gives up says so, and the peer sends a *receipt*. If nothing is heard for 0.5 s, the kernel is asked:

- **Packets arrive:** the peer is *behind*. Nothing more is sent to it, and nothing is dialled, until it speaks. That is the back-off, in one place for all callers. A proxy may swallow what it has acknowledged, so this lasts at most 10 s, or 3 s in the urgent lane.
- **They do not:** new calls get a new connection. The calls on the old one may still end there.

The peer reads all that has come before it begins any handler. So a request whose caller has left meanwhile costs only its reading. Handlers that have begun run to their ends, as many rely on that, unless they declare `ENDS_WITH_CALLER`.
`call_patiently` puts its limit on the peer's silence, and not on its queue. A member's reports, copies of files, `call_while_up` and heavy reads use it.

## Queries
Sixteen counts at once failed after 30 s with "no node that is up holds it": the limit was on the owners' queues, and after 3 s each request was also put into the other copy's queue.

- A heavy request now waits as long as its query may. The 30 s begin only when no copy is left to ask.
- **A hedge is taken only by an owner with a free permit.** The other way was to hedge only the stragglers among one step's calls, which says nothing about a step with one call.
- A look-up is hedged after four times the median of this node's recent answers, and 20 ms at least. A fixed 20 ms doubled the work just when all were late.
- Two seconds of waiting no longer make a look-up heavy.

## Figures
48 local nodes, or 8 for the counts, with limits on their CPU. Each is one run, on a machine that other work overloaded.

| | 0.6, a release build | now, a debug build |
|---|---|---|
| rounds in 10 s, before and 20 s after the leader was 6 s late | 23; **0** | 23; 15 |
| 960 first look-ups | **942 fail,** over 15,502 new connections | none fails, over 2,817. The median falls from 12 s to 1.5 s. |
| 16 counts at once | **5 fail,** and the others take 92 s, where one alone takes 8.3 | none fails. They take 68 s, where one alone takes 5.8. |
| leaders after one is killed, among 200 nodes | several, as reported | one |

The changes were measured only together, and not on real machines. The first look-ups are still slow while each pair shakes hands once.

**Not mended:** an upload to the leader of 200 starved nodes still costs an election. No query failed then, and the slowest took 4.2 s. The leader's urgent threads have no more right to the core than the upload has, which sharing connections does not change.

## What it costs
- A call passes through the connection's task, and its handler has a task of its own. With debug builds on 12 local nodes, taken in turn, a look-up cost 9.6, 8.9 and 9.8 ms of CPU in all, where 0.6 took 9.2, 7.8 and 9.1.
  A first run of 4 million triples took 27.4, 27.3 and 27.4 s of CPU against 24.9, 25.1 and 26.0. Two more pairs, counted by thread, gave 21.6 and 23.9 against 23.1 and 22.7.
  Only the urgent threads took more in both, by 8 and 17%. These include the changes to [the links](memory-of-links.md), and the machine was overloaded. Release builds have not been compared.
- A lost packet delays all small calls to that peer in that lane, and not only one.
- After a cut has healed, a call may wait up to half a second longer than it did, for its connection to be judged.
- Each pair still has a connection in each direction and lane, where the proposal had one for both directions.
- Elsewhere than on Linux, a peer that is 0.5 s behind is dialled again, one dial at a time.

Two of the consensus tests' proxies assumed one call to a connection: they hung a connection to lose or hold one call. They now lose or hold that call's frame, and their checks are unchanged.
