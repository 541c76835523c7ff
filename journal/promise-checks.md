# Checks of the promises

The brief and the documents made 90 promises at 948f3c0, numbered P1 to P90. Someone who wrote none of the code runs every node as its own process, records
all that some twenty clients send and get while nodes fail, and holds the record against each promise. Closures and answers are compared with an independent
reasoner and query engine. Each check uses new seeds, and no run was repeated to make it pass.

| commit | runs of random faults | faults | requests | acknowledged batches | versions (exported and compared) | purges | restores | held | broken | not checked |
|---|---|---|---|---|---|---|---|---|---|---|
| 948f3c0 | 39 | 2,256 | 554,425 | 15,806 | 2,698 (2,597) | 275 | 198 | 76 | P30, P37, P53, P59, P63, P64, P66, P71, P81 | P13, P14, P88, P89, P90 |
| 30a47d1 | 16 | 1,001 | 221,347 | 9,958 | 1,740 (1,681) | 121 | 81 | 82 | P30, P37, P53, P59, P63, P71, P73 | P89 |
| 59dbe3e | 10 | 531 | 116,195 | 5,331 | 958 (914) | 68 | 51 | 85 | P53, P59, P63, P71 | P89 |
| e9fbf9b | 5 | 357 | 78,641 | 3,392 | 720 (697) | 41 | 26 | 84 | P53, P63, P71 | P6, P34, P89 |

The row of e9fbf9b is a shorter selection, with all the scenes; the abort behind P59 is still there, but did not strike. The two before it each cover all the fixed scenes, the rule sets `rdfs`, `owl-horst`, `owl-rl`, `owl-el`, N3 and `.srl`, the grid, spread queries, TLS, default settings and a
cluster that grew. "Held" means that these runs did not break it: the README's [known issues](../README.md#known-issues) break more, with requests that the check does not send.
P13, P88 and P90 rest on one scene each, and P14 on plain documents. P89 needs 200 machines.

## Broken at 59dbe3e
- **P53**, a run redoes at most three rounds when several machines fail. It begins again at round 0 if a checkpoint's holders are all away or have lost it. Known.
- **P59**, no panic. A child process aborted once, in the grid. No answer was wrong. Known.
- **P63**, several old disks cost only time. No version goes back any more, and no number is used twice. But with four disks of five rolled back, some batches have lost all
  three copies, and no later version is published. With five copies the same faults lose no batch. Two old disks can also cost earlier versions and their changes (410).
- **P71**, a copy that is damaged as it is written does not count. Five batches of six were acknowledged with two good copies. Known.

## Seen only at 30a47d1
- P30 (410 for the latest version) and P37 (large changes went early), which were known, and have been fixed since.
- A `MOVE` whose run was cancelled answered 200, emptied its target and moved nothing. The documents of 948f3c0 allowed that, so it is not counted above. 36a7977 fixed it, and the check now forbids it.
- P73, once: just after a purge, a live segment that had been set aside as damaged held erased terms. A second earlier the check had spoilt that node's files, which includes copying one over
  another. That is the likely cause, but the record did not say which files. It now does, and excuses only a file that it has itself overwritten so during that purge.

## What was added to the check
- Among the random faults: `MOVE`, and `COPY` with `DROP`, of graphs whose batches wait; nights that add and delete under strata that share a class; a trickle of additions; RDF/XML, JSON-LD,
  Turtle and TriG; retries of old uploads during a restore; packets to the leader that arrive late; the removal of a seed.
- Stricter: a change of rules or a purge that got no answer must not take effect after a later one. A cluster that grows from one node must raise its copies by itself, and they are counted on the disks.
- Scenes: old, empty and foreign disks together; late rules, settings and purges; runs and purges under a trickle; `erase` amid faults; unread answers, wide queries and queries that are
  given up; lost history and its restore; cliques of 50,000. On 948f3c0 those for late changes, unread answers, wide queries and cliques fail, as they should. Those for the trickle and `erase` pass there too.

Nothing had to be changed for the cluster that now [waits for all its voters](bugs/timers-replaced-voters.md). The judge still catches each of 22 doctored records.
