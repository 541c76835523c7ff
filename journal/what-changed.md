# Saying what a run changed

Curators notice a bad link by a clique that has grown. The report had to name those, and count by predicate, without delaying
publication. Only the third option was built (4025b50); the others were reasoned about.

| option | why not, or why |
|---|---|
| Count in the engine, as triples are absorbed | It is on the hot path, merges retire triples, and a rebuild would call everything new. |
| Compare two versions whenever a report is asked for | Versions are dropped after three runs, and the console asks every two seconds. |
| The leader compares them once, after publication, and puts the result in the catalog | Runs do nothing for it, it works across a rebuild, and a new leader sees from the catalog what is left to do. |

What rules derived cannot be had that way. The engine counts it anyway, duplicates included, so it travels with each checkpoint,
and a crash does not lose the earlier rounds.

Counting *new* triples by rule was at first left out: only a triple's owner knows that it is new, and a candidate has no room for its
rule. It is now estimated from notes on a sample (`engine/credit.rs`). The alternatives were only reasoned about. A sample of subjects
would be cheaper for sets, but a hub subject would count a thousandfold or not at all. A rate taken from the last delta fails when one
schema triple sets off millions, so each worker thins its sample as it goes. Notes are looked up before absorbing, not in it, as absorbing
may pass a candidate on to another partition.

On 9 million generated triples, the estimates added up to 11,590,282 where 11,484,587 were new (+0.9%). On 3 million and one worker, the
notes cost 2.3% more instructions (cachegrind: 32.81 to 33.56 billion). In time it could not be told: eight pairs of runs on a busy
32-core machine differed by up to 15% either way, and by under 1% in all.

On three nodes with a closure of 49 million triples, in a debug build on a busy 32-core machine, the changes appeared 0.4 to 0.5 s
after publication and took 6 KB. Two ordinary nights named no clique as grown, and the night that joins two giants named that
one, from 51,250 to 103,750. That build fetched all members of a hub's clique to learn its earlier size; the size is now taken
from the survey, which has not been timed. None of it has been timed on many machines.

Growth is looked for only among each partition's largest cliques. Finding every one would mean comparing all aliases by their text,
since a rebuild numbers terms anew. So two cliques of three that are wrongly joined are not named.

## The console's editor
YASGUI's table of results puts IRIs into strings of HTML and relies on a sanitiser, and links them to what they name. Having read
that, we took only its editor (536 KB against 1,012 KB), and draw answers with the code that draws the rest of the console. The price is
no tabs and no download button.
