# A draft brought a contradiction into a dataset

**Found by** the review of 0.4.

**How it showed.** `drafts-gate-skips-contradictions-of-datasets`: a patient became both living and dead under the dataset's own rules, without `--force`.

**Cause.** The datasets are run after the gate, and the last of those runs recorded the version.

**Fix.** The catalog now waits with their closures until a job of the publisher has passed them. If that job ends first, or its node is down, the publication is given up. Datasets whose rules never say `violates` are not waited for. Shapes are not applied, since a dataset may lack just the graphs that satisfy them.

**Test.** `a_new_contradiction_under_the_rules_of_a_dataset_stops_a_draft` and `datasets_that_nobody_is_left_to_check_are_not_published_and_hold_up_no_write` in `cli/tests/drafts/gate.rs`.

**Cost.** Live writes also wait for that check. If the publisher fails, the runs of such datasets are made again. One more command, purpose of a job, and field of the catalog.
