# An index of prefixes was sized by a guess per subject

Found by the review of 0.4: `memory-prefix-index-of-wide-subject`. A run on 8,002 triples took a node of 1 GiB to 4.3.

**Cause.** A portion was a number of subjects, each taken to need 64 entries. One subject needs its texts, times their levels, times its groups.

**Fix.** Each of the three factors has a bound now. A portion ends when its triples fill the budget. Entries are stored whenever they fill theirs. A subject's groups are reduced to their 255 numbers first.
That alone still let one subject store 32 million entries, so a subject with over 65,536 is listed once, beside the hubs that every search finds. Each search then compares such a subject's texts.

**Test.** `engine/tests/index_memory.rs`, whose process reached 917 MiB under a limit of 64, and now must stay under 128.
