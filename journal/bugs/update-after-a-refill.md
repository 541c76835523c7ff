# An update after a refill read blank nodes under their old labels

A refill may give a batch's blank nodes other labels, and the next run then rebuilds. An update that came before that run read the
old closure, and saved a deletion under an old label, which the rebuild did not find. The update got 200 and changed nothing.

`the_same_ingest_refills_each_kind_of_batch` found it. The test deletes the closure's files too, and had probably passed only since the
update could not read them, until nodes began to keep blocks in memory. Old labels now count as a change that may reach what an update
reads, so the update has the run done first.

Reading showed two races that this left: a refill between an update's last test and its saving, and one that is followed by a whole rebuild during one evaluation.
The catalog now remembers the first version with the new labels. That number is part of the position at which an update is saved, and an update that has read an earlier version is evaluated again.
`catalog/tests/refusals.rs` has the first race. `cli/tests/storage/refills.rs` has the second: a `SERVICE` that does not answer yet holds the update while the refill and its rebuild are done.
