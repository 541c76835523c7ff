# A process ran on past its failpoint

**How it showed.** `the_latest_version_is_never_gone` failed on a busy machine: in 120 s the node never stopped before it held the version.

**Cause.** The failpoint signalled its own process. Linux gives such a signal to the main thread, and until that was scheduled, the thread at the failpoint ran on.

**Fix.** The signal is sent under the id of that thread, which then stops at once. The test is unchanged, and takes 4 s.

**Cost.** None.

Separately, `upload-labelled` had been put in the table of docs/testing.md, from which the fault suite takes its failpoints, though that workload has no replacement
with blank nodes. The table is as it was, and `a_release_whose_node_dies_or_pauses_with_its_labels_is_saved_through_another` crashes and pauses a node there.
