# A partition whose column began with an underscore was refused

**Found by** an independent test of the fixes. It came from [a fix](table-unfinished-spark-job-is-released.md).

**Cause.** Each folder that began with `_` counted as a job's, also `_load_date=2027-01-10`.

**Fix.** A name with `=` is a partition, which is Spark's own rule.

**Test.** `a_folder_or_a_pipe_that_may_not_be_whole_or_in_order_is_refused`.
