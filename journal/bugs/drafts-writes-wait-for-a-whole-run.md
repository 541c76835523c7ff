# Live writes waited for a whole run of a draft with updates or datasets

**Found by** the developers of 0.4, who listed it as a known issue.

**How it showed.** Writes waited, or got 503, while a dataset took in a draft. Once one write had overtaken a draft with a `WHERE`, the next ones waited until the draft had been run again.

**Cause.** Only the draft's last closure could catch up with live changes. Those that its updates read were made anew for each try, and those of datasets in the live slot, with the log sealed.

**Fix.** Each of these closures is now that of a scratch draft, which lasts from one try to the next and catches up likewise (`catalog/drafts/parts`). The publication takes over the datasets' closures, and, since an independent test asked for it, the failure of one that the draft does not mend.
They belong to the draft and to no request, so a publication that is repeated on another node goes on with them.

We first meant to skip an update if no live batch can reach what it read. That test gives up after 2,000 triples or one `owl:sameAs`, and for any `MOVE`, so a busy night would still have waited.

**Cost.** A dataset now takes in a draft with the half of the memory that drafts get. If live writes changed the dataset meanwhile, its `diff` across that version is as slow as across a rebuild.
A draft that is refused may keep these closures on the disks until it is moved or discarded. The last try still evaluates each update, and takes one small run for each closure.
With over 64 updates that read, writes wait as before.

**Test.** `the_last_try_of_a_draft_with_updates_or_datasets_costs_what_the_live_changes_do` in `cli/tests/drafts/live_writes.rs`. The last try stored 10,212 facts, and now under 100.
