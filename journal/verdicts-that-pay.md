# A verdict of "too slow" that is true, and pays

## The problem
[On 200 machines](two-hundred-machines.md), five attempts were ended for a slow node with no fault injected, three of them in thin rounds. The machine that had 87% of the tail of the heavy rounds was kept until round 299.
[The first mend](bugs/scale-attempt-ends-for-a-stall-that-is-over.md) left one stall out of the count. We read what remained against that trial's sums, since its rounds were not kept. It had three faults.

| fault | |
|---|---|
| The gain was counted against the *typical* node. | A round lasts as long as its slowest member. In thin rounds another is last each time, so a node can be at five times the typical one in every round, and its going saves nothing. |
| The ratio was of sums over the whole attempt. | That machine was at 0.60 of the speed while loading, and at 0.34 afterwards. Allowing for its work, the sums make (274 + 219) / 1.2 over 135 + 61, or 2.1, and 2.5 was asked. The heavy rounds alone make 3.0. |
| A verdict lasted. | What a node had lost in heavy rounds faded by half in 30 s of typical *work*, which is some thousand thin rounds. So the move could come when there was nothing left to gain. |

And it was held against a fixed 10 s, where a new attempt took 14 s on average there.

## What was built (`run/coordinator/stragglers`)
- A *suspect* has lately been far slower than the typical node. The ratios are as before, but of sums that halve in 5 s of typical work. With 30 s, our first choice, that machine would have been kept for all its 15 heavy rounds.
- A node's cost in a round is the time by which it came after the last node that is no suspect. So two slow nodes do not hide each other, and noise is not laid at anybody's door.
- That cost must be a quarter of the last few rounds, where each round counts as much as all before it. Two thin rounds end a verdict from heavy ones.
- It must add up to 10 s, and to the work without a checkpoint plus twice the attempt's own start. The second start stands for a first round with nothing in memory (*guess*).

The other verdict, on a node that keeps being stopped or has a slow link, is weighed against copying that node's files. But the times of *all* nodes with such a verdict were added up, over the whole attempt.
Among 200, passing verdicts soon outweighed any copying, and then the next one ended the attempt as soon as the rounds were short. Each node now has its own account.

| option | |
|---|---|
| A higher threshold | It would have to grow with the machines, and would keep the truly slow one longer still. |
| No verdicts in thin rounds | A slow disk costs most there. |
| Estimate what is left of the run | Nothing tells 40 rounds from 1,000. So it stays a rule of renting or buying, which loses at most as much again as the move costs. |

`a_verdict_needs_a_node_that_still_holds_up_the_others` has a case for each fault. On 48 machines, a first load and three nights at a quarter of the size brought no such verdict. **It has not met a truly slow machine there, nor 200.**
A node that is slow in the last heavy round is still moved at its checkpoint, in vain. And the heirs' further partitions are not counted, for which the ratio of 2.5 has to allow.
