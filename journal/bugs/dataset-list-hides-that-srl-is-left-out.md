# `dataset list` hid that `.srl` files are left out

**Found by** the review of 0.4. **Shown by** `dataset-list-hides-that-srl-is-left-out`: it said "the cluster's" rules.

**Cause.** Those words stood for any dataset without rules of its own.

**Fix.** The list names the sets that the dataset runs, and `create` those that it leaves out.

**Test.** `a_dataset_tells_its_rules_and_keeps_the_dates_of_its_versions`.
