# Fewer exchanges in thin rounds

A generated night had 540 exchanges: eight in each of the deletion's 40 thin rounds, and two in each of the additions' 40. On 48 machines one takes 50 ms. The target was 0.6 of that.
**It is now 0.75, which misses it.** Built in 97c029f7; `engine/maintain/early` and `engine/maintain/deletion/search` say how.

| a thin round | before | now | how |
|---|--:|--:|---|
| filing the retirements, and joining them | 3 | 1 or 2 | The join starts from where they were decided, with the plans for the last three rounds' predicates. The filing rides on its first exchange. |
| counting the suspects | 1 | 0 | The same, with the first search. |
| searching for reasons | 4 | 2 | The second search is put off, for up to 16 rounds. |
| inserting and joining additions | 2 | 1 or 2 | As for retirements, if no rule has a delta in a second atom. |

One mechanism carries all of these: a *rider* is a port that travels with whichever exchange comes next. A wrong guess costs only the join that was missing.

**A wrong closure, found only by all the long seeds.** The review of spared triples moved before a round's filing, to save exchanges. In the first round it could then retire a triple that the input was losing,
with its old flag, over the entry that had dropped the flag. So a deleted triple stayed, if a rule that derived it was removed in the same night and it mentioned a clique. One history in some hundreds showed it, and not one of every seventh.

## One search in place of two was a wrong guess
[The plan](half-a-night.md) would search for all reasons at once in a thin round. But a round with 50 suspects shipped 950 rows that way, and a round with 400 shipped 130 in two searches. The tail has 2,000 suspects a round, and grows with the graph.

What holds a round up is the few suspects that are really lost, and those mostly have few reasons to try. So the first search now tries a list of two in full, and says when it has cut a longer one short.
A suspect that it has not cut short is settled. The others stay until a later round, and that interval doubles while none of them is lost.
On `signal` some are lost in every round, so every round searches twice, and it has 205 exchanges for 286.

## Each change, on a quiet machine
Seed 907, which nothing was tuned on; two nights, of which the second is hard. The generated graph has 40 million triples, and the shapes 12. Builds of profile `fast` with only these changes on 330a6a6b, five clusters side by side on 32 cores.
Every last night had a rebuild's fingerprint, and the answers were right. The baseline ran three times. **The others ran once,** since two of their three turns met a time limit that was set too low. The columns add up from the left.

| | 330a6a6b | joining early | [leavers](leavers.md) | tables kept, and early among more suspects |
|---|--:|--:|--:|--:|
| exchanges: generated, four nodes | 537; 498 to 540 | 395; 397 | 404; 390 | 403; 391 |
| `xrefs` | 99; 103 | 97; 98 | 98; 99 | 93; 97 |
| `taxa` | 39; 57 | 39; 57 | 39; 57 | 40; 57 |
| `lineage` | 1,005; 980 | 746; 731 | 754; 743 | 754; 742 |
| CPU seconds of both nights: generated, four nodes | 21.9 to 24.1 | 21.7 | 20.0 | 21.3 |
| generated, one node | 12.3 to 15.2 | 12.8 | 12.5 | 12.5 |
| `xrefs` | 9.2 to 10.4 | 9.1 | 8.5 | 7.6 |
| `taxa` | 3.7 to 4.3 | 3.9 | 4.2 | 4.0 |
| `lineage` | 21.6 to 23.0 | 19.5 | 20.9 | 17.8 |

First runs, which these changes hardly touch, were up to a fifth cheaper in that one turn too. **So no gain in CPU has been shown on a cluster.** `xrefs` retires 0.41 as much, but its hard night has 14 rounds for 10.

## What stands in the way
- **The superclasses of a class that is no hub.** Read by object, a new type meets them in place. Read early, it sends a row there, and the exchange is back. A trace shows 7 to 16 such rows in each round of both tails, and they cost 70 exchanges.
  The cure is to treat the classes of recent thin rounds as hubs, for the broadcast tables. That would give about 0.6, and [was built](the-rest-of-a-night.md).
  An early join fetches a whole predicate of up to 4,000 triples. With 32,000, one night had 325 exchanges for 547, and we did not find why; but `cutting_paths_near_their_ends` then took 0.37 of a build's work, where 0.15 is allowed.
- Three exchanges are the least for a round of deletion: the suspect, the question and the answer. Guessing ahead of the answer would multiply the suspects by 22.
- Merging the giant chains again takes 20 to 33, and rederiving 17.
- The rounds are as many as before. Counting several thin steps as one round would save checkpoints, but only by weakening the promise of three rounds, so it was not done.

## Also changed
- **By subject alone, an early join scanned its triples once for each rule with a constant object,** which the test of idle rules caught. It now gets a copy by object.
- **A deletion gives the worker its broadcast tables back,** less what it retired, and the allowance for what a table loses. Making the rules' tables anew had been 7 to 15 ms of one deleted triple's 15 to 28 on `cohort`. That was not timed again.

## How it is checked
The random histories now join early from their first rounds, with thin rounds of a few triples. Six bugs were planted, and tried on the written cases and on 40 histories of cliques.
Those caught three: early results kept after a merge, a join that was not made up for, and tables that kept retired triples.
A case that was written afterwards catches two more: undecided suspects forgotten at the end, and an unmarked cut.
The sixth, a rule with two deltas that is taken as done, has a case in `engine/tests/shortcuts.rs`. It needs a long tail, and a second predicate that has old triples but has not grown for three rounds.
