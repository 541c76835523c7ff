# What a deletion costs on many shapes, and when it gives way

Deleting 0.5% was to be twice as quick as at 29ef0f3, and to take at most 2.5 times as long as adding the same triples back. No change was to cost more than
1.4 rebuilds, and one triple at most 1% of a rebuild's work. Only the generator's graph had been timed, and the last target never.

## What the profiles showed
| found | changed | |
|---|---|---|
| A chain of dependent equalities took two rounds for each step: 129 rounds, and so a rebuild. | Dissolving follows functional predicates first, as merging does. A step is one exchange, and the same deletion retires for 4 rounds. | 3e69f10 |
| A fifth of a deletion among small cliques went to finding the input behind retired triples. It read each subject under every predicate. | It reads only the retired predicate and its aliases, and nothing at all if no two terms are equal. | 3e69f10 |
| A triple with a clique among its terms was never spared. | It is if it was born after the clique's last merge. It was then not rewritten, and the clique has reasons without it. That retires a ninth less among small cliques. | 3e69f10 |
| A look-up that wants one match read up to 65,536. | It reads a block or two at a time. | 08a7405 |
| A triple and its birth were two searches, which were half of a long search for reasons. | They are one. That gains a tenth or more on pointer analyses, and nothing on floods. | 9bbc0cf |

## Deleting 0.5%
Seconds on 4 virtual machines of 4 cores, with 160 million triples (LUBM: 150). Old and new ran in turn, **once each**. The rows marked * are at 19a9f8c and the
others at 08a7405, so they include that day's work on loading. After each deletion at random, both versions counted the same number of triples.

| | 29ef0f3 | now | adding back | as plain DRed |
|---|--:|--:|--:|--:|
| the generator's graph* | 10.7 | 5.1 | 1.8 | 30.7 |
| the same with dependent equalities | 11.8 | 5.6 | 1.9 | |
| LUBM* | 3.5 | 0.96 | 0.54 | |
| giant classes and a hub subject: at random; whole records | 2.3; 2.0 | 1.3; 1.1 | 0.86; 0.69 | 1.4 |
| a deep taxonomy, with its edges | 26; 19 | 15; 12 | 6.6; 6.2 | 14 |
| small cliques everywhere* | 8.3; 2.9 | 3.4; 2.2 | 1.9; 1.8 | 4.6, beside 4.1 |
| a flood with one class on each edge | 2.2; 2.4 | 0.88; 0.97 | 0.52; 0.50 | 11.5 |
| chains of dependent equalities | 132; 2.1 | 14; 1.9 | 9.2; 2.4 | |

By geometric mean that is 2.2 times quicker, and 1.95 without the one row that used to be a rebuild. It takes 1.7 times as long as adding back, but 2.8 on the
generator's graph.

**Sparing stays.** Plain DRed (a throw-away switch) is within an eighth of it where few triples have a second reason, and 6 to 13 times slower on floods.

**A deletion depends on how the births lie.** After that run of plain DRed had retired and rederived the generator's whole flood, the next ordinary deletion took 29 s
and not 5.5. We think that a rederived triple is born as soon as one of its 22 reasons is back, so that most of the others are no older. Three ordinary deletions in a row
took 5.1, 5.3 and 6.2 s. A random graph is uneven in that way from the start: on one, deleting took seven times the processor time of adding back. Most of those suspects
lost a reason that was younger than they are, and need no search. To know that, a suspect would have to travel with its reason's birth, which was not built.

## The worst change
The limit was a fifth of the work of the last build. Four things got past it.
- **A join looked at its limit only between rows.** One row with a hub in `barbell` ran for two to four rebuilds. Now every new look-up does.
- **A build's work was mostly triples that came in sets,** which take a fifth of the time of other work. `andersen` was thus allowed 3.5 rebuilds. Without those triples,
  a unit of a build's work takes 40 to 140 ns on nearly all programs, and a unit of a deletion's 100 to 240. Hence an eighth. A rebuild that takes over also saves the loading, and that is added.
- **The upper layer had no limit.** Deleting a fifth of the input of `live-variables` took 25 times the processor time of a rebuild. Both layers now share one allowance (08a7405), and only retiring counts against it.
  Rebuilding the layer alone was not built: it has to retire all its facts first.
- **The new rebuild may be far cheaper than the old.** So the allowance shrinks with the share of the input that is lost. That does nothing for one triple that takes most of the closure with it.

Processor time would be a truer measure than any count. But the same change would then rebuild one night and not the next, and no test could say which.

Time of the change over that of `run --rebuild` after it, on the same machines, once each:

| | seconds for a rebuild | ratio |
|---|--:|--:|
| the generator's graph: 2%* (it finishes); every `subClassOf`; half of all triples | 25; 20; 20 | 0.45; 0.78; 0.99 |
| 2% again, with the uneven births above | 28 | **1.41** |
| small cliques: an eighth of the links; the key's declaration | 42; 32 | 0.87; 0.93 |
| adding `sameAs` between giant classes; between common predicates | 20; 27 | 0.16; 0.22 |
| the same between predicates that an upper layer reads: `family`*; `winning-streaks`* | 0.7; 1.2 | 1.06; 1.13 |
| `live-variables`*: 1%; a fifth | 2.3; 0.6 | 1.14; 1.16 |
| GO under `owl-el`*: 0.1% (it finishes); 1% | 1.4 | 0.93; **1.42** |
| a SKOS hierarchy*: 0.5%; that its predicates are transitive | 1.1; 0.3 | 1.17; **1.8** |
| 0.5% of `andersen`*; `barbell`*; `same-generation`*; `path-9`* | 1.2; 0.6; 0.5; 0.5 | 1.13; 1.17; **2.0**; **3.0** |
| 3% of `closure-random`* | 0.7 | **1.6** |

The misses on small closures lose 0.2 to 1 s. Each worker used to get a quarter of a second however small the closure, which on 16 workers was more than such a rebuild.
Since 2cb4d16 most of that is shared out. A deletion's last join gets half of the allowance at least, because 0.1% of GO gave way just there.

## One triple
Six triples of each of the suite's 40 programs were deleted, one at a time, in one process of four workers. They were spread over the predicates, and none was schema.

| | programs |
|---|---|
| all six under 1% of a build's work | 24, where 19 were before (`prefixes` owes it to its index). Also 9 of the 10 that negate or aggregate, with five triples each at 3e69f10. |
| over it only where much of the closure follows | `horst-path`, `reach-path`, `moving-hubs`, `tiny-first`, `tiny-last`, `common-ancestors` |
| **missed:** the triple is in thousands of derivations whose results all stay, and each is searched for by itself | `path-6` and `path-9` (4% to a rebuild), `projected-product` (up to 14%), `andersen`, `cspa`, `barbell` and `star` (one or two of the six) |
| **missed:** a transitive predicate is never spared | `closure-nonlinear` (a rebuild), `equivalence` and `horst-equivalence` (2 to 22%) |
| **missed:** 3,000 rounds of one triple | `rule-chain` |

## Tried or considered, and not kept
- **Fewer exchanges in a thin round.** It was a wrong guess that six exchanges were the cost. One takes 2 to 3 ms, and a round of the generator's tail takes 45, mostly to search for reasons.
- **Joining a large derived schema as data,** so that `owl-el` can spare by it. GO retired 26,000 triples and not 35,000, for nearly the same work. Most of that deletion's time is to make the tables.
- **Testing whether a clique stays connected.** The cliques at hand are trees or rest on keys, so we had nothing to measure it on.
- **Sparing what a chain passed along.** Nine in ten such triples of the taxonomy are really lost, and each would be searched for twice.

## Later: a fixed amount more for the upper layer
The fault scenario `upper-crashes` failed from 08a7405 on, since its change had become a rebuild. That change adds 4,000 links, which replace 164,000 of a closure's 816,000 entries.
Retiring them takes 5.3 million units of work, and six workers were allowed 3.8. The amount from before 2cb4d16 was too little as well once a node had crashed, because each worker brought its own.

The upper layer now gets 8.2 million more, shared among the workers, so that change takes under half of its allowance. The lower layer's is as it was. The price is that a change which gives way in the
upper layer loses one or two seconds more of processor time, on all workers together. The ratios above were not measured again. On a large closure, a change of that proportion is still a rebuild.

With more to spend, a join could find over two million facts to retire, and rules without recursion filed them all before they gave way. They now count them first.
