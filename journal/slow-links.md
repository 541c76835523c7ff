# Slow links, silent cuts and restless withdrawals

Bug 3 of [fault-testing.md](fault-testing.md), and two times that missed their aims. All were fixed in 0886706. Timings are from one
machine of 32 cores with a load average of 30 to 180.

## A slow link
**The problem.** Everyone waits for the node with the slow link, so all members' rounds take equally long, and its workers are no busier
than the others. The straggler rule looks at just those figures. Only the chosen option was built; the others were reasoned about.

| sign of a slow link | why not |
|---|---|
| the time to copy a round's segments | A slow sender makes every home look slow, and small rounds copy next to nothing. |
| the time of a ping, or of an echo alone | A node with more work has a full queue too. |
| bytes a second, without a test | A node that waits for the slow one moves as little. |
| **an echo of 128 KiB, and all that the machine moved meanwhile** | chosen: a full link moves much, and a slow one cannot |

Nodes already reported their own stalls in their pulses, so the link's figures go the same way, and the one verdict makes the leader
hand over, and runs, uploads, fetches and queries choose others. A link that is left out falls idle and looks better, so returning takes an
echo ten times quicker than leaving did.

| scenario, seed 1 | before | after |
|---|---|---|
| `slow-links`: 2 Mbit/s out of or into the coordinator or another node, under load | never left out in 145 s | the first job without it ends after a median of 8.5 s, at most 10.6 s |
| `saturated-links`: all five at 20 Mbit/s, and full | nobody left out | nobody left out |

**The first version blamed healthy nodes.** In a throw-away trial, all links of 50 nodes were cut to 10 Mbit/s each way just before a
rebuild, and three nodes were left out within 4 s: the first to have four late echoes were held against the others' best, which dated from
before. A link is now held against the others' *latest* echoes. The same trial then kept all 50 in one attempt, at a mean of 4 Mbit/s each,
and a coordinator at 2 Mbit/s was still left out, with the job done after 11 s.

One node with all the traffic is only a row in a unit test, with assumed figures. Ninety real nodes on an overloaded machine (load average
227) finished a run in one attempt. A link above 50 Mbit/s is never called slow, however fast the others are.

## Withdrawals
A withdrawal belongs to the next version, so it must either undo the run or wait for it. Making all of them wait would publish a version
that the curator already knows to be wrong. So the first undoes the run, and later ones wait. To wait without limit would take away the
only means of stopping a run that a bad batch has blown up, hence the guard's ten minutes, which double. In `withdrawals`, 200 of them
50 ms apart kept the version back until the last; now it is published by the fifth.

**The guard first belonged to the attempt**, and a run under faults once took 104 s. We guessed that the guard was lost with the
coordinator's memory, but it was in the catalog: it ended with each attempt, and that released the waiting withdrawals straight into the
gap before the next. So every failure, of any member, could cost the whole run. It now belongs to the run, and so do its ten minutes, or a
run whose attempts keep failing could never be stopped. Between attempts it yields if there is no checkpoint, or none within reach.
This changes what an old log would replay to, hence data format 7.

## A cut of the dataflow's port
It took 42 s (`dataflow-cut`): 30 for TCP to give up, without naming anyone, and 10 for the next attempt to fail to connect. A shorter
`TCP_USER_TIMEOUT` was not tried, as it also fires when a busy peer merely does not read. A member whose round has lasted a second now
knocks at the port, which the peer's kernel answers however busy the machine is. The next attempt begins 5.5 s after the cut.

## Noticing a failure
The slowest cases were put down to a busy machine. That was wrong: in `partitions` the majority knew after about 3 s, but the client
had asked a node on the other side, which took 5 s to say 503. Reads now give up 4 s after the leader last heard from a quorum. The same
three seeds gave six times of 5.1 to 7.5 s before, and 3.9 to 4.1 s after.
