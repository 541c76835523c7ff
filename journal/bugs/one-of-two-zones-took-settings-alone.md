# One of two zones acknowledged tags and datasets alone

**Found** by an independent test of the operator's tools. With that zone lost, a tag was gone, and a dataset showed a graph again that it had been made to hide.

**Cause.** [The wait for both zones](one-of-two-zones-went-on-alone.md) covered only batches, withdrawals, rules and guards.

**Fix.** It covers tags, datasets and retention too. The numbers of copies and the archive can still be set, since an operator may need those to get the cluster going.

**Test.** `cli/tests/storage/two_zones.rs`.

**Cost.** Those commands wait while one of two zones is away.
