# A confined writer can make every run fill the disks

**Found by** the review of 0.4. **Shown by** `access-confined-writer-floods-all-runs`: one megabyte of links implied 1.6 billion facts.

**Cause.** A dataset's graphs are part of the closure of all graphs.

**Fix.** None: it is still open. The error now names the batch and its sender. See [when a closure cannot be made](../failed-datasets.md).

**Test.** `known_issues/access-confined-writer-floods-all-runs.py`, which is expected to fail, and needs the batch to be named.
