# The tail of a night's run

## The problem
On 48 machines a night's run took 146 s at 21f3c8a3, while the median machine was busy for 41. Each member logs how long it was busy in each round, and each machine's counters were sampled twice a second.

## What had the core
**Merges.** One machine was last in staging, in comparing and in the run's first two rounds, which it held up by 57 s, and was then relieved as too slow. In the run's first 36 s it sent 667 MB, and another 377. The others sent 90.
Two nodes wrote 587 and 298 MB meanwhile, and no other over 7. So those were copies of merged segments, from the first load. A merge pauses for a run, but the copies that had begun did not, and these machines pay for their network with CPU.
7060d5f3 keeps merges out of a night's way. We had been about to build a verdict in the middle of a round for this machine. Its slowness was largely our own.

**Checks of the links.** Once a round is a second old, each member pinged 16 others twice a second and opened a connection to 8, for each of which the other end starts a thread. In heavy rounds that went on for minutes, and the last machine had to answer as many as any.
The pause now grows to half the round's age, and to a quarter of a second for each peer that is checked. 48 local nodes, in a round that a failpoint holds:

| packets a second, for each node | idle | the first 5 s | the next 25 |
|---|--:|--:|--:|
| before | 29 | 425 | 280 |
| now | 28 | 235 | 95 |

The price is that one cut between two of 200 members may go unnoticed for 50 s of a long round, in place of 7. The dataflow's own sockets give up after 30 s, and a member that is cut off from all finds that at its next check.

## Replayed, and not built
We replayed the members' times with other shares, taking each one's time to follow its work. Seconds, summed over the slowest member of each round:

| | the first load's portions | its heavy rounds | the night after its first two rounds |
|---|--:|--:|--:|
| as it was | 453 | 344 | 34 |
| even shares | 780 | 366 | 42 |
| by the speeds of the first two portions, from 0.5 to 1.4 of an even share, as now | 458 | 335 | 40 |
| the same, up to 1.2 | 472 | 306 | 37 |
| the same, up to 1.1 | 494 | 306 | 35 |

- A machine that is slow stays so, but one that is quick need not: two of the three quickest were last in the heavy rounds, with 1.4 shares. A lower limit gains about as much there as it loses in loading.
- New shares between heavy rounds too, by the rule for portions, would have made those 793 s about 750, with two more attempts.
- A night's messages cross twice in the grid, which is 125 MB more for each machine. Direct links would save the slowest perhaps 4 s, and cost its hundred wide exchanges 1 to 2 (*estimates*).

What is left is the machines. In the night's other heavy rounds the last took two to three times the median, and it was another in nearly each.
