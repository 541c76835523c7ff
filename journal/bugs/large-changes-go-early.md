# The changes of large nights were gone after two more

**Shown by** `query-changes-gone-after-two-nights` and `promise-large-changes-go-early`. **Cause:** `catalog/change_log` kept only `keep-versions` minus one large steps.

**Fix.** They are kept by their age. As before, they go early if their versions take more of some disk than is free there. At most 64 are kept, or as many as versions, since the catalog lists each closure's segments.
So with over nine large runs a day, the oldest still go early.

A step's rows were an option and are now an enum with the same encoding. The large steps in a log of 0.2 keep their old effect, so that a node which replays it agrees with one that has a snapshot.

**Test.** `large_steps_are_kept_by_their_age`. The older test of large steps now covers those of 0.2. `old_versions_are_collected_but_not_from_under_a_reader`
and the fault `slow_reader` relied on the early loss to have a version dropped, and now keep no changes.

**Found in review.** Once a week of steps took more than was free, all of them went at once, and with them every version that was being read: an export broke
with eight times its version's size still free. Now only as many of the oldest steps go as must (the new command `FreeLargeSteps`), and readers only if that
is not enough. `a_short_disk_gives_up_the_oldest_large_steps_before_any_reader` shows it.

A run that grew quickly was also stopped as a runaway, where it published if no changes were kept. The coordinator now gives up the large steps first, and lets
one more attempt show whether the run fits: `a_run_is_no_runaway_while_large_steps_take_its_room`. So a true runaway is stopped one attempt later.

**Cost.** Disk: a week of nights, and a whole closure for each rebuild in that week. 0.2 cannot read a catalog that has such a step.
