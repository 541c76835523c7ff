# A patch between two versions

Whoever keeps a copy of the closure wants the night's difference, not another export. It has to be exact in both forms, and neither
side fits in memory. Two things make it harder than subtracting sets of ids: a rebuild numbers terms anew, and a triple that did not
change has other lines when one of its cliques did.

| option | why not, or why |
|---|---|
| The engine logs what it adds and retires | Nothing to log across a rebuild, it costs every run, and the log says nothing of lines that only a clique changed. |
| Sort both exports and merge them | Costs the closure each time, and the 2.5 billion lines of a clique of 50,000. |
| Read the segments that are newer than the earlier version's last round | Wrong. A merge forgets a triple that came and went within the segments it replaces, so the later version may have no trace of a removal. |
| Owners compare the two stacks of a partition, then the text decides | Built. The others were only reasoned about. |

The owner skips the segments that both stacks begin with, and looks each entry of the rest up on both sides. That needs a node with both
versions of the partition, which their shared placement gives. The reader adds the triples that mention a clique whose members or
canonical member changed. All these are only candidates: their terms are then looked up by text in the other version. So a rebuild
needs no second mechanism, since it merely makes every triple a candidate. So does a night that changes more cliques than fit in a set.

The members of a clique are grouped by their clique on the other side, and groups are compared and not lines. A clique of 500 that gains a
member gives its 1,001 rows for under 20,000 look-ups, where it stands for 250,000 lines (`query/tests/suite/diff.rs`).

Three nodes with two workers each, a debug build on a busy 32-core machine, one run each, on a closure of 6.8 million canonical lines:

| | rows | seconds |
|---|---|---|
| a canonical export, for comparison | 6,826,737 | 6.0 |
| one added triple, expanded and canonical | 1 | 0.03 and 0.06 |
| a night of 1.25%, canonical | 91,675 | 1.9 |
| the same, expanded | 12,570,950 | 8.0 |
| one triple withdrawn by a rebuild, expanded and canonical | 1 | 16 and 27 |

A row costs some twenty times a line of an export, for its scattered terms and their look-ups. It has not been timed on many machines.
After a merge that reaches back past the earlier version, the owner reads all that was merged, though it sends no more.

The report's count of removed triples is the first half of the same work. After a large rebuild that would keep the leader busy for
hours, so beyond 200,000 candidates it is taken from a sample, and says so.
