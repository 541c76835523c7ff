# One token must not take the cluster

## The problem
On three nodes of two cores with 10 million triples, one read-only token that sent 25 cross products a second made 52 to 81% of another token's look-ups fail, and the leader was lost.
Even one a second made the other's report of 0.13 s take 10 s.

## The question for a machine of its own
Do the other token's look-ups keep a p99 under 0.2 s, and its reports under three times their time? The machine at hand had a load average above 100, on which latencies say little. It takes one machine with seven free cores.

## What was built
- **A gate for each kind of place** (`read/gate`): look-ups, heavy queries and tasks. A token may take half of what the others leave, which is the rule for connections already. The totals were doubled, so a token
  that is alone has what it had. Fair queues alone would not do: two endless queries hold both places until their timeout, and the next token waits for that.
- **The planner's estimate** makes a join of over a second heavy before it reads anything. A refusal is then a reply to the sandbox, which is used again. [Earlier](query-load.md) we had refused to trust estimates, and
  they still only ever make a query heavy sooner.
- **A queue that moves too slowly refuses at once**: if the time that its first has been waiting, times its length, is beyond the newcomer's patience.
- **A cancelled call keeps its connection.** The reply is read and dropped. Its gain by itself was not measured, nor that of the estimate.
- [Threads of its own for consensus](busy-nodes.md) had come before.

## Figures
A virtual machine of 8 cores: three nodes on two cores each, and the load on a seventh. The other token sends 300 look-ups, one report and two updates a second, for 10 s. The ranges are over all runs at 25 and at 50 a second.
A report's time is the median of 12, over that with no load in the same cluster (0.09 to 0.14 s).

| | runs | look-ups that fail | their p99 | a report |
|---|--:|--:|--:|--:|
| 0.3, at 25 a second | 1 | 0 | 1.7 s | 10 s; 5 of 12 fail |
| 0.3, at 50 | 1 | 67% | 7.2 s | 11 of 12 fail |
| gates and the estimate | 4 | 0 | 41 to 57 ms | 1.9 to 2.4 times |
| and tasks that have run for 250 ms drop to the lowest priority while another token has tasks (e2da62a9) | 10 | 0 | 44 to 66 ms, once 180 | 1.4 to 2.5 times |
| **gates, the estimate and the two measures below** | 4 | 0 | 46 to 52 ms | 2.5 to 2.9 times |

The slowest report of a run took up to 4.8 times the unloaded median. With e2da62a9, 200 cross products a second were no worse than 50. Top-ten queries at 50 a second left a p99 of 138 to 179 ms.

**The estimate is easily fooled,** by the same product under `ASK`, which might stop at its first row. Each such query then has its first moments at the priority of look-ups. Our first remedy held a token back only once a
query had been refused after 50 ms of CPU time. But they share the cores and get there slowly, and most are queued and not refused. Now a token is held to a few look-ups at once when any query that has
cost more than planning finds no place, if other tokens are about. And a sandbox that has used 250 ms gets the priority of a run, which an unspread heavy query never had.

| under `ASK`: look-ups that fail; their p99 | 25 a second | 50 | 200 |
|---|---|---|---|
| the first remedy, with e2da62a9 (two runs) | 0; 0.12 and 0.25 s | 0; 1.7 and 2.6 s | 19 and 23%; 8 and 13 s |
| now (one run) | 0; 0.11 s | 0; 0.12 s | **34%; 7 s** |

Reports took 0.32 to 0.35 s then at 25 and 50, which is over three times their time.

## A budget in place of the restraint
The collapse came back on three nodes of one core, at 100 such queries a second: 4% of the other token's look-ups failed, and their median was 9.5 s. The errors gave the cause. 1,136 of 1,300 had got past the gate for look-ups,
so their sender had hardly been restrained. He had begun alone, with all his places, and so many queries shared the core that presumably none had cost 25 ms when its two seconds were over.

Now the gate keeps each sender's average cost, and gives him as many places as fit 125 ms for each worker, or eight times that if he is alone. A query that turns out to be heavy counts as 250 ms.
There is no timer and no moment of recognition. On the same three cores no look-up failed at 25, 100 or 200 a second, and the medians were 10, 10 and 17 ms. The p99 was 0.5, 0.4 and 2.2 s,
but the load ran on those cores too, and the machine was crowded. One run each; it has not been timed on a quiet machine.

Exports, proofs and validations now queue by token too. The token is a task-local value, which spared passing it to a dozen places. Doubling the threads of exports, as was done for other places, would
double their memory. So there is one spare thread, for a token's first export.

## Left
- The yielding of long tasks (e2da62a9) was taken out after its first six runs, where it seemed to gain little, and because it puts two tokens' long tasks behind a rebuild. The later runs speak for it. It was not tried together with the last two measures.
- The owners' queues and the room for large proofs do not know the token.
