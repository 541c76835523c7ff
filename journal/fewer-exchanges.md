# Fewer exchanges, and why every round is still saved

## The problem
[The third measurement](third-measurement.md) had a plain night of 16 million generated triples at 1.11 times the time of 0.3, and one deleted triple at 65 ms.
We had expected the reading of blocks to lead a profile. Instead the workers were the smaller part:

| share of all CPU, one profile each | workers | the dataflow's threads | consensus and its log | the rest of the node |
|---|--:|--:|--:|--:|
| that night, on 4 nodes | 27% | 9% | 18% | 46% |
| a real night of 63 million, on 4 nodes of 256 MiB | 41% | 6% | 11% | 42% |
| one update, on 6 nodes | 12% | 34% | 27% | 27% |

So these cost what their exchanges, checkpoints and commits cost. On 48 machines of one core, a round that holds nearly nothing takes 0.1 s for two exchanges, and a real night has about 580.

## A deletion skips what all know to be empty
A trace of one deleted triple with one consequence had **36 exchanges**, where adding it has 11. It now has **22**. No step may be skipped by one worker alone,
so each rests on a vote that travels with an earlier exchange, or on what all workers hold alike.

| skipped | when | fewer |
|---|---|--:|
| asking about the cliques of spared triples | nobody has spared any | 3 |
| counting the suspects, and filing them | the join has derived nothing anywhere | 2 |
| numbering the rules' constants again | none is an alias, since a deletion makes none | 2 |
| counting the retired triples by predicate | always: the rounds' counts are added up | 1 |
| gathering the hubs that were cliques | always: it shares the exchange before it | 1 |
| asking whether the lost triples can be afforded | one worker could afford them all | 1 |
| delivering the input behind retired triples | there is none | 1 |

## One write for an exchange
A link carried 151 to 175 TCP segments in a night of 112 exchanges. A router pushes its packet, and then timely reports its progress. The socket's thread often wakes between the two.
`engine/dataflow/cork` now holds a packet of up to 16 KiB until the report comes. The same night has **117 or 118** segments on a link.

A flag that the router sets while it pushes would need no knowledge of timely's headers. But it can also hold back the report of an earlier wave, and timely may withhold
the next report until the others have answered that one. We saw that deadlock on paper, and did not build it.

## What the two gain
One client's updates on 6 nodes and 10 million triples, on three cores of a busy machine, six turns each. The last build also has an hour of other changes.

| | a deletion's time over an addition's | CPU an update, ms |
|---|--:|--:|
| before | 1.58 to 1.65 | 230 to 430 |
| with fewer exchanges | 1.33 to 1.45 | 209 to 313 |
| and with one write | 1.35 to 1.52 | 225 to 289 |

The machine's load moved the CPU more than either change did, so a gain in CPU or time from the one write **has not been shown**.

## Saving fewer thin rounds: measured, and not kept
[An earlier entry](thin-rounds.md) ruled this out by arithmetic. A throw-away switch in `run/child/writer` passed over rounds after the third, as a small change does with its first two. That keeps the promise of three rounds.
Release builds ran on a quiet machine of 32 cores, with 4 nodes of 2 workers and 16 million triples of seed 4411. Each had three turns of four plain nights. The answers were not checked.

| | ms from the first byte: median (range) | waiting for checkpoints, ms | CPU until idle, s |
|---|--:|--:|--:|
| 0.3 | 498 (368 to 566) | 44 to 120 | 5.8 (4.2 to 6.9) |
| **every round** | 478 (405 to 532) | 53 to 123 | 3.9 (3.0 to 4.5) |
| every second | 465 (377 to 548) | 76 to 138 | 3.4 (2.7 to 4.1) |
| every third | 508 (444 to 551) | 126 to 170 | 3.5 (3.1 to 4.3) |

It saves an eighth of such a night's CPU, and no time that can be told from noise: a checkpoint then overlaps one round or none, where it overlapped two. Between distant machines it should lose time.
Once each on a busy machine, a dense night took 26.9, 24.1 and 27.0 s of CPU.

**Nor does this table show that the night is as quick as with 0.3.** Whole turns differed by a third. In the quietest, 0.3 took 368 to 407 ms and the new build 405 to 442.
Its 41 thin rounds took 112 to 116 ms against 87 to 89, and waited 53 to 98 ms for checkpoints against 44 to 52. A profile of those rounds alone is flat, and we did not find the 0.6 ms.

## Three targets, measured in CPU
Each is from one node of one worker with generated data, on a busy machine. The answers were right after nights 7 and 62, and once the deleted triples were back.

| | CPU, s | ratio | must |
|---|--:|--:|--:|
| real nights 56 to 62 against 3 to 7, on 6 million triples (medians) | 2.69; 1.86 | **1.45** | 1.2 |
| deleting 0.125% against adding it back | 2.1 and 2.9; 0.9 and 1.1 | 2.3 and **2.6** | 2.5 |
| the same for 0.5% | 4.7 and 4.8; 1.3 | **3.6** | 2.5 |
| adding or removing a small rule (seven times), against one rebuild | 0.10 to 0.55; 29.9 | under 0.02 | 0.1 |

By night 60 the graph is 1.6 times as large, and a night reads more than twice as often from its files. The other rows are from `benchmarks/deleting.py` with 16 million triples, 256 MiB and 60 MB/s, in two turns.
The second reached its time limit before its last rule and its rebuild. The target for deleting is about time, and adding back waits for the disk for more of its own.

## Not built
- **A tree of links for small changes.** On 96 nodes an exchange is 1,728 messages through the grid, and would be 190. By the cost of a message on six nodes, that is most of an update's CPU there.
  But one triple of schema can change half the closure, which would then pass through the tree's root. The way would have to be chosen for each exchange.
- **Fewer commits for an update.** Five are on its path: its job, its batch, the run, the attempt and the publication. Its effect, its step and its report follow.
  The run could start with the batch's commit, and the next job could be opened ahead.
- **Keeping the broadcast tables through a deletion** would spare one more exchange, and one of the next addition. But a table's allowance is never given back, so deletions would wear it down.
