# After an edit, a job's earlier second file stayed

**Found by** an independent test of the nightly job.

**How it showed.** A job replaced a graph by an unchanged file, and added a second. Once a curator had edited the graph, a revoked consent stayed published beside its correction.

**Cause.** A replacement took back both the edit and the added file, or neither.

**Fix.** The replacement is refused. [Repeating a file](../repeating-a-file.md#a-replacement-and-files-that-are-added-to-its-graph) has the other options, and the case that stays open.

**Test.** `a_source_of_several_files_leaves_nothing_of_its_earlier_ones_and_undoes_no_edit`, against a model.

**Cost.** After an edit or a patch, such a job fails until its first file changes, or each file has a graph of its own.

An independent test of the clients showed the same without any curator (`input-busy-day-keeps-retracted-file`). After 10,000 batches in other graphs the node lists them all as possible edits.
