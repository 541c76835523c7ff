# A deletion makes a dear search twice, and not in every round

**The problem.** At 12 billion triples a night took 60 million derivations in nearly every round, to retire some thousands of facts. A class is carried along `rdf:rest`, so the
class of `rdf:nil` lost a reason in every round. It had an older one and was spared, but each search listed all its links. With 20,000 links and 121 rounds, 0.6 did
2,302,863 units of work to retire 3,660 facts ([the bug](bugs/engine-deletion-scans-a-hub-in-every-round.md)).

**Options.** Only the last was built. The others were dropped on paper, so they have no numbers.

| option | why not |
|---|---|
| Make no suspect of a fact whose lost reason is younger than itself. | The join that finds suspects would have to carry births, which merges rewrite. A mistake keeps a false fact. And a young hub that loses one *older* reason in each round is still searched in each. |
| Store the reason that was found, and search again only when that goes. | It takes a triple for each atom of each spared fact, and a way from a retired triple to those that rest on it. |
| Always cut a search short, and leave the rest undecided. | Undecided suspects are searched in full every 16 rounds at the latest. That divides the cost by a constant, and gives every thin round a second join. |
| Put off every suspect that has been spared before. | In a flood many facts are spared once and lost later. Each would hold up what rests on it until all other rounds have ended, so depths would multiply. |
| Put off the suspects whose subject is a declared hub. | The long list may belong to the object, or lie two atoms away. And a hub that grows slowly is never declared. |
| **Put off the suspects that a dear search has spared.** | Chosen. |

**The choice.** A search is *dear* if its work, summed over the workers, is above 128 for each suspect, with 32 suspects added for its fixed cost (`Tuning::work_per_suspect_max`).
It does not matter what made it dear. The suspects that it spared are remembered, and if they are suspects again they wait until nothing else is left to retire.
This changes only the order in which suspects are judged, which undecided suspects had already made free. No reason is trusted that was not trusted before.

**What it gains.** The bug's graph, given to the engine alone with two workers. Both nights take 121 rounds, and retire 3,660 facts.

| | derived | the rules' work |
|---|--:|--:|
| no search counts as dear | 1,205,213 | 2,469,437 |
| now | 43,771 | 140,853 |

With four workers that night still gives way to a rebuild. By my reckoning the rounds do that, and not the searches: each after the 64th is charged to every worker's share of the allowance.

**What it costs.**
- The sum rides on the next exchange, so an ordinary round has no further one.
- After a dear search, a deletion ends with one more search, of a few exchanges.
- Work is not told apart by suspect. So the cheap suspects that were spared beside a hub are put off with it, and one that is then lost adds its rounds to the end.

**The first search and the last.** They still listed the hub's links, since a few suspects were always searched in one join for all their reasons. That join is now given up after the work of an empty round, and the
suspects go the way of many: a few reasons are tried first, and all only if none of those is older. One lost link of 300,000 is the test.

**What is left.** A hub whose older reasons are rare among its links still has them all listed, twice. And each time that a suspect which was put off is lost, and the rounds that follow reach the hub again, it takes two more.
