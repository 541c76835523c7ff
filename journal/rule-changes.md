# Changing the rules without a rebuild

Any change of rules was a rebuild, even adding a rule that matches nothing. Where the data outgrows the memory, that is a quarter of an hour.
The aim was a tenth of a rebuild for a rule that concludes under 1% of the closure.

The engine had both halves already. A row that the schema adds to a rule's table is joined with everything once, and a deletion takes back what
a lost row derived. So an added rule is an unsettled one, and a removed rule is one whose rows vanish when the retiring ends.

## The choices
The other ways were only reasoned about.

| question | chosen | the others |
|---|---|---|
| When is the change applied? | With the run's first changeset: load, retire, switch, derive. | Applying it before any input is simpler. But the new rule would meet triples that the same run deletes, and could fail on them in every run. |
| How does a checkpoint say which rules it follows? | The run keeps the earlier rules and the generation of their last fixpoint. A deletion that began there follows them. | A hash of the rules in the header says no more, and a closure of 0.3 has none. |
| When are two rules of the lower layer the same? | When they are lowered alike, with the numbers of their helper relations. | Naming relations by a hash would renumber those of every stored closure. The price is that `owl-rl`'s rules for lists are redone when any file gains a helper relation. |
| What if a chain or an equivalence changes? | Nothing special. The schema can change them in the same ways. | A rebuild, which we had expected to need. |
| How much of the upper layer is redone? | The rules that are written or lowered differently. The header lists the numbers of the internal relations, so that the others keep theirs. | Redoing the layer costs what its largest rule costs. |
| What does a removed upper rule retire? | What it concludes in the old closure. The pass then brings back what other rules conclude too. | Retiring all that matches its head needs no join, but takes along the facts of a large rule with the same head. |

Equality, `tessera:asserted` and `owl-el`'s relation of equal IRIs are filled by loading and merging, and not by rules. A change to one of them is still a rebuild.

## The traps
- **Columns of tuples are stored as asserted,** so no deletion takes them back, and a new rule could find them under a number that it has been given. They are retired as lost triples.
  In the upper layer a retired entry keeps that flag if its triple comes back, so no number is used twice there.
- **A rule that moves to another stratum counts as changed.** Its facts may be younger than what a recursive rule of its new stratum derived from them, and the two would then seem to support each other. This is an argument; no test has shown it.
- **Statistics go by a rule's position,** and the earlier rules ran past the end of the list. The random histories found that at once. Kept rules now have their new positions from the start, and the others are reported as "removed rules".
- **A deletion that resumes reads its constants from the old closure,** which lacks the new rules' terms. The histories found that too.
- **A pass that takes out the layer's last rules was not resumed,** if it had begun by forgetting everything. Only the longer histories found that.
- **The numbers of the relations were lost on the way to the reasoning process,** so the second change of an upper rule gave a wrong answer. The histories never encode a header; the test on real nodes found it.
- The histories also found a fault that has nothing to do with rules. An execution that resumed between two portions merged segments that it had inherited, and panicked.

## What it costs
`engine/tests/rule_change_costs.rs` has 80,000 triples under `owl-rl`, with a count and a negation over all of them. Building takes 1,180,000 units of work.

| a rule about 100 things | adding | removing |
|---|--:|--:|
| gives them two classes, one of which they have | 2,081 | 3,305 |
| fills a helper relation with arguments | 2,766 | 6,036 |
| negates, and has the head of a large rule | 958 | 2,290 |
| counts | 810 | 410 |

On four nodes with 12 million triples (`benchmarks/deleting.py`, six shapes, three runs), adding or removing a rule about the classes of some 60,000 subjects took 0.13 to 0.32 s, and a rebuild 4.4 to 7.2.
On the flood, whose subjects have 35 classes each, the upper layer's rule took 0.44 to 0.58 s. The chains' rebuild was not timed.

A rule costs its join, however little it concludes. One that has to read a giant class to find ten facts reads that class, and does so again when it is removed.
The report of such a run still compares the two versions by their text.
