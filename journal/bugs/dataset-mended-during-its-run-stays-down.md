# A dataset that was mended during the run in which it failed stayed unreadable

**Found by** an independent check of the promises, with `dataset-mended-during-its-run-stays-down`. The correction got 200, and readers got 503 until somebody happened to start a run.

**Cause.** A dataset [is tried once in a run](../failed-datasets.md). That run went on to publish the correction, so its writer had no reason to ask for another.

**Fix.** The publication starts the next run itself. Only a change after the last try does that, so a dataset that stays broken starts no chain of runs.
A second try within the run was not built. A correction can come during that one too, and each try holds up the closure of all graphs.

**Cost.** One more version. The one with the correction still lacks the dataset, as it would if the correction had come a moment later.

**Test.** `a_dataset_that_is_mended_during_the_run_in_which_it_failed_comes_back_unasked`.
