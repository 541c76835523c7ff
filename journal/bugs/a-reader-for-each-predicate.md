# A join kept a reader for every predicate

**How it showed.** `engine-memory-many-predicates`: 1.5 million subproperties took 1.4 GiB at `--memory 1GiB`.

**Cause.** A step kept the reader of each predicate that it had looked up, with a block of every segment, until its portion of rows was done.

**Fix.** `operators/join/lookup` keeps at most 256. What each predicate takes apart from that was [another bug](tables-held-whole.md).

**Tests.** `memory::a_join_keeps_no_reader_for_each_of_many_predicates`, and `budgets::a_reader_that_was_dropped_is_opened_again` for the closure.

**Cost.** A step that goes back and forth among more predicates than that opens their readers again.
