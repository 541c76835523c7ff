# Only the leavers leave a clique

A lost link or key dissolved its whole clique. On a generated night of 30 million triples, 366,000 retired entries only mentioned such a clique, and 317,000 of them came back.
Three quarters were the aliases of six giant cliques. On `xrefs`, mentions were 403,000 entries beside 516,000 retired facts. Built in dde99605; `engine/maintain/deletion/leavers` says how.

## The choices
| question | chosen | the others, which were only reasoned about |
|---|---|---|
| Who stays? | Those that asserted links and keys join to the representative, in the terms in which they were written. A predicate counts if rules with asserted schema copy it to `sameAs`, or make it functional. | Keys that are equal only through another clique would keep dependent cliques, but need that clique's verdict first: exchanges for each step of a chain. |
| Must a resumed run find the same leavers? | No. The stayers are equal whichever grounds were seen, and what is loaded again is read from the store. So grounds beyond the memory are simply dropped. | [The plan](half-a-night.md) asked for it. |
| Hubs? | Their members are sent to all partitions. The largest cliques are the ones that gain. | The plan left them for later. |
| When is a clique still dissolved? | If over three quarters leave, since dissolving searches for no reasons. If a member is a rule's constant, or a predicate. And always under rules that make tuples or ask for two IRIs. | The ratio was not varied. |

**The plan had missed the tuples.** No rule derives a tuple's columns, so no deletion finds them. A column that a merge had rewritten would keep the representative, and gain the leaver too.

**At first it gained nothing on generated data.** Loading the input again searched all 50,000 aliases of a clique that stayed, and asked for the representatives of every triple that it found.
That took 358 ms, against 254 when dissolving. Most of those triples are one and the same in the clique's terms, so they are now folded where they are found. With batched reads it is 220 to 280 ms.

## What it gains
One night, in one process of one worker. These are counts.

| | retired, before | now | rewritten, before | now | work in millions, before | now |
|---|--:|--:|--:|--:|--:|--:|
| generated, 30 million, night 2 | 364,796 | 327,942 | 613,628 | 106,062 | 33.4 | 24.3 |
| `xrefs`, 8 million | 515,921 | 199,547 | 221,946 | 105,680 | 18.3 | 10.4 |
| `lineage`, 8 million | 554,986 | 392,904 | 78,233 | 78,233 | 16.4 | 15.0 |

The seconds on a cluster are in [joining early](joining-early.md#each-change-on-a-quiet-machine), and cannot be told from the noise but on `xrefs`. A round that threatens a clique takes up to five exchanges more.

## What is left
- A giant clique that loses one leaf is still read whole: its aliases, its grounds, and its input under each retired predicate. That was a quarter of the worker in a profile of the generated night. It does not grow with the graph.
- If the representative itself loses its bond, all others leave. The election does not know how many triples a term has.
- A clique whose members are equal through other cliques has no grounds, so `lineage` gains little.

## How it is checked
Histories of a new kind have cliques of which a part is asserted and a part rests on the clique itself, and resume in any round. 540 passed, with the other 2,500 of `thousands_more`.
Nine bugs were planted by a throw-away switch. Written cases catch seven, and 40 of the histories three of those:

| planted | caught by |
|---|---|
| any stored link is a ground; a leaver's triples by object are forgotten; derived schema counts | both |
| no `r sameAs r` afterwards | the written cases |
| not dissolved for a tuple, a constant, a predicate | cases that were written because nothing caught them |
| a clique that was found along a functional predicate keeps its `r sameAs r` | nothing. The rules retire it if it has to go, so we think that this is no bug. |
| a rule that is being removed gives grounds | a case in `engine/tests/shortcuts.rs`, written later |
