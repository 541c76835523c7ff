# A long number passed every night, and then failed the purge

**Found by** an independent test of [the fix for long numbers](rules-long-number-drops-the-total.md), with `rules-long-number-fails-only-the-purge`: nobody could be erased, because the input of a published version could not be computed again.

**Cause.** A `FILTER` with arithmetic ran as soon as its variables were bound, and could now fail the run. So the order of joins, and with it the sizes of the relations, decided whether a row that the rest of the body rules out was ever tested.

**Fix.** Such a filter is made twice. The early copy keeps a row that is over the limit, and the real test comes after all atoms and all other tests. Where the two would be neighbours, the copy is left out.

The other choice was to treat arithmetic like a regular expression from the data, which only runs last. That loses the early filtering, and would compute each `NOT` and `GROUP` with arithmetic twice.
Those are worked out for all values whatever the plan, so they fail alike in a night and in a rebuild, and were left alone.
That was wrong for a `NOT` in a recursive rule, as an independent test showed: its demand keeps values that have been deleted. That one is now computed twice (`a_long_number_that_has_been_deleted_fails_no_later_night`).

Another test found that a `SET` whose value is joined on came before all later patterns (`rules-long-number-in-set-fails-without-match`). It now comes after those that bind nothing new, such as `?s a :Sample`, which can only make its input smaller.
A first version moved every pattern that shares a variable with the earlier ones. It was dropped before it was run, since it makes a common rule quadratic: in `?a :of ?p ; :day ?d SET(?n := ?d + 1) ?b :day ?n ; :of ?p` it pairs all visits of a patient.
That is worse than a loud failure at a number of over 1,100 digits, so the rest stays a known issue.
One way has not been built: let the `SET` have no value at the limit, keep the rows that are over it in a relation of their own, and fail the run only if those match the later patterns.
That joins the earlier patterns twice in every such rule, and a slip in it would turn a loud failure into a missing fact.

**Cost.** Only for `.srl` rules whose arithmetic filter comes before another join or test: the rows that pass it are tested once more. No built-in rule set has one. It was not timed.

**Test.** `cases::a_long_number_that_the_body_does_not_match_fails_no_order_of_joins` in the tests of `.srl` rules.
