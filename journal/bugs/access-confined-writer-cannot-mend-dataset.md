# A writer could not mend her failed dataset, and nobody could be erased

**Found by** an independent test of the fixes to datasets.

**How it showed.** `DELETE DATA` of the triple that had made a dataset fail got 503 for good. `erase` was refused if that dataset had its own rules. The dataset's `/status` said 0 triples, and gave no reason.

**Cause.** Every update opened the dataset's closure, even if it read nothing. The search for aliases opened that of every dataset with its own rules.

**Fix.** An update that reads nothing runs on the closure of all graphs, and a deletion that names no graph is narrowed to the dataset's. Rules without equality give no aliases, so `erase` passes over such a dataset.
With equality it still refuses: to erase the names that are known would remove the very triples from which an alias follows. `/status` has the failure in `failed_datasets`. It stays a 200, since commands ask for it after each run.

**Test.** `a_confined_writer_mends_her_dataset_and_others_are_erased_meanwhile` in `cli/tests/drafts/datasets/failing.rs`.
