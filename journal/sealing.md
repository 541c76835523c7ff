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

## A large third changeset
The table above takes the sealed feed to be small. Under steady updates a run is nearly always open, so the night itself can be the third changeset. A one-triple save then waited for
the whole night: 5.6 s beside a night of 5.7 s in the measurements of 0.5, and a real night takes two minutes.

| option | |
|---|---|
| never seal on a large changeset, and allow one more after it | Under a stream of large files each changeset is large, so the attempt has no end. |
| seal for large batches only, and take all small ones in a last changeset | A crowd of small ones can make that as large as the night, and then the wait is back. |
| **after a large changeset, take small batches up to a tenth of its triples** | Chosen. Each changeset is at most a tenth of the one before, so there are at most six more after 150 million triples. One of up to 1,000 triples seals, as before. |

Only the last was built (`catalog/runs/seal.rs`). Larger batches, withdrawals and changes of rules wait as before, and now also for those smaller changesets.
It counts triples and not time, so a one-row patch that drops a large graph is still taken for small.

Three nodes took ten files during one run of 2 to 3 s, and a one-triple save every 20 ms. Release builds, three turns each, on a lightly loaded machine:

| | the longest save | of the run's time |
|---|--:|--:|
| 0.5 | 0.99, 1.00, 1.30 s | 45 to 47% |
| with room for small batches | 0.08, 0.06, 0.07 s | 2 to 4% |
