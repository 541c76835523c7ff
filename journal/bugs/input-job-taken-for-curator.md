# After an edit, a job's earlier second file stayed

**Found by** an independent test of the nightly job.

**How it showed.** A job replaced a graph by an unchanged file, and added a second. Once a curator had edited the graph, a revoked consent stayed published beside its correction.

**Cause.** A replacement took back both the edit and the added file, or neither.

**Fix.** It withdraws the added file. [Repeating a file](../repeating-a-file.md#a-replacement-and-files-that-are-added-to-its-graph) has the other options, and the case that stays open.

**Test.** `a_source_of_several_files_leaves_nothing_of_its_earlier_ones_and_undoes_no_edit`, against a model.

**Cost.** After a purge such a job is refused until its first file changes. A batch that holds only what edits have left of a file cannot be refilled from that file.

An independent test of the clients showed the same without any curator (`input-busy-day-keeps-retracted-file`). After 10,000 batches in other graphs the node lists them all as possible edits.
