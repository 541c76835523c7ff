# Stopping a run that has got out of hand

## The problem
At 0.1, once a run was sealed with an exploding batch in it, withdrawals, uploads and changes of rules were refused for as long as it
was watched, 16 minutes. Nothing limited its scratch files, and a full disk only ended an attempt, which the next one repeated.

## Cancelling
It is one command of the catalog, which ends the run as a failure does. Members kill their processes when they see their attempt closed,
and a publication that is on its way is refused, so there are no stages to tell apart. A run that had failed stays failed: the
simulation checks that no run ends twice.

## When to stop unasked
A disk can also be full for other reasons, or smaller than the rest, and then the run must go on without its node.

| option | why not |
|---|---|
| a limit on the growth of the closure | No factor suits all data, and it says nothing of the disks. |
| the figures at the end of each round | One rule can pair 40,000 terms, which is 1.6 billion triples in a round that never ends. |
| stop once several nodes have been left out as full | Each costs the time to fill a disk, and makes the others fetch its partitions. |
| compare the sums over all disks | Growth on one node would move from node to node for ever. |

None of these was built. Chosen: each reasoning process measures its segments and scratch files ten times a second, and the coordinator
stops the run when some disk is nearly full and the run's largest part would take over half of the median node's room too. The nine
tenths, the half and the floor of 16 MiB are judgements. With three disks of 128 MiB, a transitive chain of 50,000 links was stopped in
round 16 and the 40,000 pairs in round 1, each in its first attempt, with 6 and 7 MiB left above the reserve.

Such a run is not tried again unasked, unlike one that failed: it would fill the disks again, and be sealed just when the curator withdraws.

At first its files waited for the collector's usual delay of 10 s, which left a disk of 400 MiB 95% full just when the curator would start the
next run. The tests had missed that, as they shorten the delay. It is there for readers, which such files never had, so they now go at once.

## Naming the cause
The engine tells its host of every 16,384 triples that a plan derives, with the predicate of the last (26a722f). That is a sample, and it
counts duplicates, but it is there in the middle of a round. The predicate's text is read from the run's checkpoint before that is dropped.

`tessera reason` has no coordinator, and so none of this.

## A predicate that no checkpoint has
A run that was stopped for a symmetric and transitive predicate could not name it. The first guess was a checkpoint that lagged. In fact there
was none: such a predicate is closed in the round that loads it, here to 81 million triples. Asking the reasoning process for the text would fail
when it is needed, since a full disk ends that process. So the worker that owns the term tells its text before closing, and it travels with the measurements.
A predicate that grows by joins is still read from the checkpoint, and goes unnamed if the disks fill before the round that loaded it is saved.
