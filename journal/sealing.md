# Sealing

**The problem.** A batch acknowledged in the middle of a run belongs to that run's version, yet a steady stream of batches must not
keep the run from ending. Each further feed can cost another 40 rounds. The options were only reasoned about.

| option | acknowledgements wait | extra feeds |
|---|---|---|
| seal when the run starts | for the whole run: minutes, in a rebuild | none |
| seal at the first fixpoint, and take what has come | for one feed | at most one |
| **take one feed unsealed, and seal with the next** | for one feed, which holds only what came during the one before | at most two |
| never seal | never | no end |

The third was chosen (5398894, 8d6f833). What arrives during a long rebuild may itself be large, and the second option would hold
uploads for all of its reasoning. With no batch waiting at a fixpoint, the seal lasts only from there to publication. The price is up
to two nights' worth of rounds on a run under a constant stream.

The seal belongs to the attempt and is lifted when that ends, so a run that is waiting for machines never holds up uploads. The catalog
decides all this in one command, which gives every asker the same answer. The coordinator only shares out the chunks. A stream of withdrawals
is the same problem, and was [dealt with later](slow-links.md#withdrawals).

`runs::nights::batches_join_a_run_and_a_steady_stream_does_not_keep_it_going` uploads without pause throughout a run, and holds both
that version and the next against the reference. With the planted bug `omitted-batch` it fails: 50,796 lines instead of 51,132.
