# The chunks of a lost history stayed for good

**How it showed.** `storage-lost-chunks-outlast-purge`, `consensus-restored-chunks-stay`: a lost batch was restored, withdrawn and purged, and
its old chunk was still on a disk, where it could raise the alarm again.

**Cause.** Nodes keep the chunks of jobs that the catalog never opened. The lost side's ids could lie above the cluster's next one.

**Fix.** A restore of lost history raises the next id by 2^44, more than thousands of recoveries do. That also covers a node that returns only
after the restore, and has nothing to report.

**Test.** `a_restore_closes_the_jobs_of_the_lost_history` in `catalog/tests/lost.rs`.

**Cost.** Files get longer names. A node that returns later and has lost both its history files no longer raises the alarm over that history's chunks.
Before, it did so one time in two.
