# Some work listed all cliques or subjects of a partition

**How it showed.** By reading, and then by hand, with one worker:

| | before | now |
|---|---|---|
| 24 expanded counts at once on 4 million cliques, where reads have 171 MiB | 218 MiB, 78 s, some got 503 | 122 MiB, 1 s |
| a range index of 8 million subjects, where reasoning has 192 MiB | 265 MiB | 102 MiB |

An audit of those cliques took 271 MiB, with up to 90 bytes for each clique of a partition.

**Cause.** Each page of a count copied its partition's cliques, and first counted them anew if they had no room. A run's report and an audit listed them too. A range index listed all its subjects before it took them in portions.

**Fix.** A count walks along the kept sizes, or along the segments, and sizes are listed only once they have room. A report keeps only the largest. An audit holds 2 million cliques at a time.
A range index reads each portion when its turn comes.

**Tests.** `cliques_that_are_looked_up_count_like_those_that_are_kept`, `the_cliques_of_a_partition_may_be_hashed_in_portions` and the random suites with small budgets check the results.
`members_are_handed_on_before_all_cliques_are_listed` counts the entries that an audit holds. `a_count_lists_no_cliques_that_have_no_room` and `a_report_lists_only_the_largest_cliques` hold a process of their own to half of what a list
of their cliques takes. `no_more_subjects_are_listed_than_a_portion_needs` looks at the room that a range index's list has taken. With 300,000 cliques, an allocator that counts gave 0.1 MB for a count and 4.3 MB for a report, and 17 MB for each before. It needs `unsafe`, so it is no test.

**Cost.** A version's first expanded count reads the cliques twice. An audit reads them again for each 2 million in a partition.
