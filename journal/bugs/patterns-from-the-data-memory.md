# Regular expressions from the data took a node past its memory

**How it showed.** `security-audit-regex-memory`: two audits and a rebuild of 32 triples took 1.4 GiB at `--memory 1GiB`.

**Cause.** The library limits only the compiled size. Before that it spells out every class, and a `\W` has 800 ranges. Also, each thread kept 64 compiled patterns
of Notation3 and 16 of `.srl` rules, whatever their size.

**Fix.** `expression/limited` counts the ranges first, a class at a time, and refuses a pattern with over a million as too large. One that is invalid still matches nothing.
The patterns that a thread keeps have 32 MiB together, with the states of their searches.

**Tests.** `memory::patterns_from_the_data_take_little_memory`, `a_pattern_whose_classes_are_too_many_is_not_given_to_the_library`.

**Cost.** A pattern is parsed twice, and a large one compiled up to five times. A rule that goes back and forth among dozens of large patterns compiles them more often.
A pattern that ignores case and has over some 250 wide classes now fails the run, even if it would have compiled.
