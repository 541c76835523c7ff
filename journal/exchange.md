# What an exchange costs

## The problem
A night has about 116 exchanges, and at 50 machines each took 40 ms although the machines are 2 ms apart: more than half of the night.
Every worker sent an envelope to every other, 784 from each machine, and timely followed them with two waves of progress reports from
each worker: "I have moved on", and then "I have consumed what you sent".

## Options
1. *Report consumption in batches* (c3a0efd). It saved 3% of the packets on one machine and was never timed on a network.
2. *Pace the sockets*, so that messages share packets (c0f9407). That adds the delay that it is meant to save. Not timed.
3. *One timely worker a process, and plain threads to reason.* The simplest, but timely would then do nothing at all in `reason`. Not built.
4. **A courier** (dc8a45c). The workers of a process form one timely dataflow with a further thread, and the couriers form another.
   Two processes trade one message for an exchange. A worker may also run 16 waves ahead instead of 3, if its budget allows.
5. **Time beside the data** (d3bd286). Envelopes go on a plain timely channel and the dataflow carries only time. Both share an ordered
   connection, so the frontier cannot overtake an envelope, and nobody has to report consumption. One trip instead of two.
6. *One exchange a round*, by sending each candidate to its object's owner as well. Only reasoned about: it doubles the duplicates,
   and two partitions would have to reach the same verdict on a triple's flags.

12 virtual machines of 4 cores, 720 million triples, seed 52. One run each, one after the other, with three nights:

| | full closure, s | nights, s | median round of a night, ms |
|---|---|---|---|
| `baseline` | 70.2 | 6.1, 5.8, 5.6 | 77, 63, 67 |
| courier, with 3 waves ahead | 58.9 | 4.4, 4.8, 4.8 | 46, 49, 56 |
| and time beside the data, with [records](duplicates.md), [more hubs](skew.md) and 16 waves | 51.7 | 4.4, 4.5, 3.9 | 41, 44, 37 |

We took 4 and 5. The tally still goes from worker to worker, past both couriers, and it now checks something that the frontier assumes.
The wider window was not timed by itself.

## What is left, and three wrong guesses
A nearly empty round still takes 50 to 70 ms on 50 machines, which are idle for 60 to 70% of it. A few of them lost 10 to 30% of their
processor time to other tenants, and a round waits for the unluckiest twice. We believe that this is most of it, and have not proved it.

- *It is the checkpoints' files.* They are the largest user of the processor in such a round. But with two partitions a worker instead
  of four, and so half the files, nights took 8.6, 9.3 and 7.9 s against 8.2, 6.8 and 7.2.
- *It is page faults*, which were 11% of a profile. An allocator that keeps freed memory for 30 s took 51.8 s, against 51.7 for the next
  build without that, and needed a third more memory.
- *It is the header.* It lists 3,000 hubs, 21 KB, and went from every member to the leader and back to every node in each round.
  Only its changed end does now (fdea33d), which spares the leader 2 MB a round. No gain in time showed.

Later: [rows and columns](grid.md), and what a fair trial of timely's own exchange would need.

## Timely's own edges, timed at last
bf65be1 puts the mail through timely's `Exchange` pact and changes nothing else; bf410e6 takes that back. The same code was timed behind a switch, in nights that followed one another, with 60 million triples
on each virtual machine of 4 cores (10 million on the four). Seconds for a night, and in brackets milliseconds for its median round:

| machines | beside the dataflow | on its edges |
|---|---|---|
| 4 | 1.26 (11) | 1.63 (22) |
| 16 | 5.98 (44), 3.85 (30), 4.30 (34) | 6.24 (57), 4.54 (38), 8.46 (91) |
| 50, all connected to all | 7.67 (64); earlier 9.58 and 9.63 (86, 89) | 9.94 (115) |
| 50, in rows and columns | 7.72, 7.03, 7.18 (63 to 64) | 8.59 (88) |

The machines were noisy, but a small round was at least a quarter longer in every pair, and a night about a sixth by the median. On 50 machines even the slowest worker of each exchange waited
3.7 s in a night instead of 1.2. That is the second trip, in which receivers report what they have consumed. It is more than the tenth that we were willing to pay, so the mail stays on timely's channels, beside the dataflow.

What timely's operators would have given is that nobody can end the wrong exchange. So 92107d1 has `shuffle` and `all_gather`, which own their barrier, for the exchanges of one kind of item. For all
exchanges, the tally now compares the place in the code at which each worker ended it. The steps that send on several channels at once, to save trips, still call the barrier themselves.
