# A new leader takes the attempt over

## The problem
Every election ended the open attempt. That cost little while rounds took seconds. With 150 million triples on each core, round 0 takes ten minutes, and
[one needless election](busy-nodes.md) threw all of it away. Ending the attempt was also how a superseded coordinator was fenced off.

## Chosen
- **The coordinator's commands name their term,** and the catalog refuses any other. An election changes nothing else. A recovery of the voters still ends the attempt, since a lost history may have had the same terms.
- **Members repeat their reports** in each new term, from the round of the last checkpoint on. That round is needed because it carries the count of triples to publish. It also carries the
  sum of the member's earlier costs, so the run's report stays whole. A coordinator takes only reports of its own term. Otherwise a member that had heard of the new term, but not yet of the new leader, could tell the old one and be done.
- **A lead can lapse and return within one term,** when a quorum is silent for two seconds and nobody else is elected. The first draft made a new coordinator then, to which no member would have repeated anything. It is now kept until the term changes.

## The shares of a changeset
The leader deals the chunks out by who holds them, and repair changes that. If one leader serves some members and its successor the rest, a chunk may be loaded twice or never.

| | |
|---|---|
| the catalog deals them when it applies the command | Never wrong. But every node would deal, on the threads of consensus (est. 0.1 s for 57,000 chunks), and the method would become part of the state machine. |
| a command records the shares | One more round of consensus in every update. |
| a new leader ends the attempt if it is asked for an older changeset | Simple, but ends attempts that need not end. |
| **each share comes with a hash of all shares, and a checkpoint needs all members to agree on it** | Chosen. The attempt ends only if the leader changes in the moment in which members ask, and holders have changed too. Nothing is recorded from such a round. |

With the comparison switched off, the simulation published a wrong closure at seed 690, and at none before. That is too rare for the list of planted bugs, so a test of its own has the case.

## Weighing before a slow node is left out
A verdict of "slow" ended the attempt at once, however much work had no checkpoint. Nobody knows how long a node will stay slow, so this is the problem of renting or buying skis: the others
wait until that has cost as much as the work at stake, and then give it up. The first 10 s of work do not count, so short rounds go around a slow node as quickly as before.

Three ways in which leaving a node out could spoil the next attempt were found by reading, and none was seen on a cluster:

- A node that stalls only under load seems well as soon as the attempt has ended, and joins the next. It now stays out until the run ends.
- The others may lack room for its partitions. The run would then be stopped for good, as one that fills the disks. So no attempt is ended unless they have twice the room.
- With one worker on a node, a hub's partition makes its node a straggler, and then whichever node inherits it. A member's time now counts only for a typical amount of work.

A node that is silent for three seconds still ends the attempt, since real failures must be noticed no later than before.
