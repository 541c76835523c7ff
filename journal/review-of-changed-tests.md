# A review of the tests that differences and corrections changed

Somebody who wrote none of them read the changes to existing tests from 3f7a689b to 15f8f2df, and ran nothing. None hides a loss or a wrong closure. Eleven were justified and as strict as before.
Two expect what the product should not do, and are [known issues](../docs/known-issues.md) now: the needless refusals of drafts, and what `verify` excused after an edit that names no graph. The latter is mended, and its test is strict again.

## Weaker than before
All are strict again: [what that showed](independent-test-of-nights.md#strict-again).

| test | what it would miss | to make it strict |
|---|---|---|
| `drafts histories` | That every draft is refused. | Publish with `--if-match`, allow only conflicts of heads, and count the publications. |
| `mixed_histories`, `datasets::histories` | False conflicts with blank nodes, datasets or kills. | Allow a conflict only if a live change has touched one of the draft's graphs. Bound the retries. |
| `runs graphs`, `forked_histories` | A refused withdrawal of any batch. | Demand 409, and a superseded release. |
| `fourth_release`, the draft `stub` | The check for a tenth on drafts of 0.4. | Publish again with `--if-match`. |
| the deleted `a_release_that_cannot_read_its_graph…` | New labels in place of a 503. | Port it, with the head's holders down. |
| `the_example_alerts_name_metrics_that_exist` | Two series without samples. | Assert one of each. |
| the catalog's `zones` and `placement` | An uneven placement with three copies on 200 machines. | Add that case. |

## Other gaps that the authors reported
These have been closed since.
- Seeds 264 and 356 of the catalog's simulation with folds break "progress". The fault was the simulated curator's. A rebuild exploded on a release that had become a base, and the curator kept trying to withdraw that, which the catalog refuses with the advice to send a new release. The curator now mends such a batch as it did a purged one, and the suite has both seeds.
- No test catches one planted bug: a fold during a load. Two others, of the engine, now fail `engine/tests/shortcuts.rs`.
- `faults/` has no scenario with differences or folds. Cluster tests with failpoints cover them.

## Changed after that review
A second reader found all three old tests wrong, and no fault hidden. One is still weaker: the drafts of `datasets::histories` should keep their deletions that name no graph, and the model should apply those to the graphs that then held the triple.

| test | what failed | change |
|---|---|---|
| `catching_up`, `datasets::histories` | They withdrew releases that later ones had replaced, which is now refused. | They assert the refusal. |
| `datasets::histories` | Beside a source, a `DELETE` that names no graph is saved for the graphs that then hold the triple. A draft with one was rightly refused, and under `--force` left the triple in two graphs that had gained it since. | Its drafts name each graph. `drafts::model` has the other kind. |
| `guards`, a deletion after a rollback | For the same reason the deletion no longer reached the graph, and withdrawing it changed no row. | The rollback is of a patch, so the deletion reaches the graph again. A new test has the case of a release. |

`folds` failed in about one run of four, on the size of the archive. I first blamed the test, took the archive's files of 40 KB for volumes, and counted rows alone. It failed as often: those files are rows.
The fault was the product's. Old backups could take 2.5 times the *files* of the newest ones, and a pack that is half dead counted whole. The limit is now of the chunks in use, and the test is as it was.

`busy::a_new_leader_takes_the_attempt_over_wherever_the_last_has_stopped` failed once, while other tests had the first claim on the cores. The lead passed to another node before the first had reached its failpoint, and that node published. Why the lead passed is not known, and the test is unchanged.
