# Tables of contents and counts of predicates were held whole

**How it showed.** `security-run-memory-predicates`: 5 million predicates took the reasoning process to 1.6 GiB at `--memory 1GiB`. The node's own process
reached 1.1 GiB when it then merged and read those segments.

**Cause.** A block holds one predicate, and took 64 bytes in its segment's table of contents, in both orders. Every worker also had a map of all predicates' counts,
and several lists of all predicates were made along the way.

**Fix.** `store/table` is a list that stays in memory while the process has room, and is otherwise read in checksummed pages through a small cache. The list of
the pages is such a list too. All columns of a table of contents are now tables, so this also bounds them for many ordinary triples. Opening a segment notes where each page lies
in its file, so the format is the same, and segments of 0.2 are paged too. A table that is being built goes to a scratch file, or stays in memory if the disk is full.
The counts are sorted tables (`engine/algorithms/tallies`). They are still exact, so no plan changes. Counts that were rough for rare predicates would
need no files, but rules are triggered, and representatives chosen, by which predicates there are.

Peaks in MiB at `--memory 1GiB`, with two workers:

| predicates | first run | a night with a merge | its withdrawal | the node's process, with two queries |
|---|---|---|---|---|
| 5 million, before | 1,675 | 1,465 | 1,590 | 1,121 |
| 5 million | 164 | 92 | 95 | 106 |
| 10 million | 176 | 103 | 103 | 143 |
| 20 million | 192 | 106 | 103 | 92, without queries |

Trying to break this found that pages of erased segments, with ids, hashes and numeric values but no text, stayed after a purge in a scratch file that newer tables shared.
A segment that is opened, and one that a node merges, now has scratch files of its own (`purge::no_scratch_file_outlives_a_purge`).

**Tests.** `memory::a_million_predicates_are_listed_and_counted_in_files`; `store/tests/tables.rs` and `tallies_agree_with_a_map` for the answers. The quick random suites of the engine and of queries were also run
once with pages of two items and no room at all.

**Cost.** Workers have a sixteenth less memory. A look-up in a table that is beyond its room may read three more pages, and the runs above take about twice as long as with all in memory. A patch after a merge of 40 among 150,000 predicates takes four times as long at `--memory 384MiB`.
Each worker keeps its own copy of the counts, of about 7 bytes a predicate on the disk. The reads that a cache of blocks counts now take from its room. No stored format changed; a partition now
lists its predicates for a patch in pages.
