# `erase` advised erasing a namesake

**Found by** an independent test of the fixes to erasure, as a lead. After erasing `John_Smith` the command failed, named `John_Smith_(explorer)`, and said to erase that term too.

**Cause.** Only `-`, `_` and a few other marks before a letter counted as part of a longer name. Before a bracket, a comma or an apostrophe, the IRI was taken to have ended.

**Fix** (`read/batches/spellings`). Within an IRI a name ends only at one of `/#?:&;=@`. The last four were missing at first, as an independent test found. Any other longer IRI is listed as similar, and the command succeeds. The advice now asks whether a longer term means the same person.

**Test.** Eight more cases in `a_name_counts_only_where_it_stands_apart`.

**Cost.** An IRI such as `donor-7(tube)` now gives a warning, and no failure.
