# Where the run of an ordinary night goes

**The problem.** On 48 machines the run of a night of dumps takes 130 to 146 s, and the median machine is busy for 41 to 48. It was to be halved. **It was not.** This says what stands in the way.

## On 48 machines
Night 4 of the trial of 21f3c8a3, which changed 288 million rows. One machine ran at a quarter of the others' speed, and was left out after round 2.

| s | the median machine | the last | exchanges |
|---|--:|--:|--:|
| loading | 20 | 74 | 18 |
| deleting | 7 | 26 | 61 |
| adding | 14 | 28 | 55 |

Such a night has 12 rounds, and the thin ones take a second together. Only the generator's nights of patches have dozens. Loading reads 5 GB from each disk: the terms and the quads, of which a change of 2% touches nearly every block.

**The attempt that resumed joined too much.** It derived 98 million facts by each of the two rules for `hasValue`, nearly all of them known. A checkpoint marks each rule whose schema is joined as data to be run over everything, in case the
next attempt has the room for its table and would skip the delta. It did so in a deletion too, which has no such delta. That is mended, with a test. The four rules for restrictions took 8 s of each machine in that attempt; how much of that this saves was not measured.

## On one node
40 million triples, all in the page cache, and a night of 750,000 changes. The worker takes 1.1 s, or 1.5 µs for a change.

| | share, from the order of the samples |
|---|--:|
| numbering the terms | a third |
| netting the quads | three tenths |
| deleting and rederiving | a quarter |
| adding | an eighth |

No function has 4%. The largest are waiting for memory, unpacking blocks and checking them. So the rules are the smaller part, and no change to deleting can halve a run.

## What might
| | by estimate | why it was not built |
|---|---|---|
| Keep the tables of `hasValue` and `allValuesFrom` when `onProperty` is too large. Three such restrictions are joined as data, since 1.5 million others share that predicate. | With 450,000 restrictions added to 12 million triples, a night took 0.92 s for 0.68. Most of that was `someValuesFrom`, which this would not help. | The table would have to follow another's subjects, with an exchange for each change. |
| Trust a term's hash, and read no text. | A part of the numbering. | No answer may rest on hashes being distinct. |
| Have the comparison of releases hand over ids. | Most of the numbering. | It works on the batches, which have none. |
