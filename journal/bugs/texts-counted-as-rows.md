# Joins held the texts of all their rows

**How it showed.** `engine-memory-long-literals`: rules that compare literals of 60 kB took 1.9 GiB at `--memory 1GiB`. `rules-set-ignores-memory`: so did a `SET` on long texts.

**Cause.** A join's portions count rows. The texts for a portion, those that an exchange brought, those of an index and the results of a `SET` had no bound in bytes. Nor had a
message of texts.

**Fix.** `operators/join/texts` holds as many texts as fit a portion's bytes. Other workers' texts beyond that go to a file, and the worker's own are read again. Rows are
matched in slices whose texts fit, and an index is searched in as many parts as its texts need. Aggregates and range indexes read texts the same way. An outbox counts the
bytes that its items point to.

**Tests.** `memory::long_texts_are_compared_a_few_at_a_time`, `memory::long_texts_are_computed_with_a_few_at_a_time`. The random histories with tiny budgets hold no text at all.
In `budgets::processes_with_different_budgets_agree` some processes hold all of theirs, and others a few.

**Cost.** Texts that do not fit are read twice, and each part of an index repeats the join that searches it.
