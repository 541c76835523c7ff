# A folder that hung took every node down

**Found** by the review of 0.4, with `archive-folder-away-takes-all-nodes-down`. Each leader in turn declared its own disk hung.

**Cause.** Three calls to the archive's folder went through the watch for hanging disks, which is one for the whole process.

**Fix.** They are not watched. The turns to write now belong to a place, so writes that hang for good do not hold up the next place that an operator names.

**Test.** `a_folder_that_hangs_is_not_taken_for_the_nodes_own_disk`, in `cli/tests/backup/archive_faults.rs`. A lease on a file makes its opening wait, which needs no root.
