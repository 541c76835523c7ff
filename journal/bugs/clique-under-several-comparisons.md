# Two forms of clique took four times the work of 0.4: an attempt that was undone

[The next attempt](clique-compares-all-its-values.md) mended them.

**Found by** an independent test of [the last fix](clique-by-any-rule.md).

**Cause.** After its wait, a rule with one comparison always listed its pairs before it compared them, even where an index was cheaper. A rule with several never did, and so compared each value of a merged term with each.

**The attempt** is 7f684662, with its tests in 710cc1f8. Any number of comparisons may come last, and a count decides whether they do (`engine/worker/waiting`). The workers count the combinations of one term's values that the plain join would try.
The join that lists pairs first is tried with that much work, and is used if it ends.
- A rule with several comparisons is on trial however small the delta is, and may wait again after it has merged terms.
- A star pairs no term with itself, keeps one value of each second term, and drops no first term before its own tests.

| the rule's work for 2,000 records, by `reason --plan` | 0.4 | the attempt |
|---|--:|--:|
| `from < to` on each record | 12,068,068 | 84,033 |
| the earlier of two, where half have no number | 4,038,013 | 4,074,009 |

**What it did not mend.**
- The second row is still quadratic. We meant to drop the values that cannot be compared with themselves, but `"n/a"` can: those records are ties. A mend must join distinct values, and start a star in each kind of value.
- `engine-clique-of-overlapping-periods` takes the same 15,875 derivations as in 0.4.
- The first row is linear only in a first run. If half of the members come on a second night, 2,000 take 1.5 million units in all, and 8,000 take 18 million.
  Probably a trial checks its limit only between rows, and one row combines all values of the merged term. `nor_do_they_when_the_clique_grows_on_a_later_night` is expected to fail.

**Tests.** `several_comparisons_do_not_combine_the_values_of_a_clique` counts the work. `a_rule_that_compares_records_and_waits_misses_nothing` holds random rules against the reference.

**Cost.** A rule that leads to equality and has several comparisons is joined twice in small rounds too. The end of a wait costs a scan of the values, an exchange and a trial.

**Why it was undone.** Its closures were exact, but an independent test found rules with one comparison, of values on a linked node, that it made quadratic: 32 million units for 4,000 records, against 58,000 before.
The likely cause is that `keep_one_row_per_key` no longer thinned rows before a comparison. The script is `engine-clique-quadratic-under-test-on-linked-node` in f0ebc4f4, and the next attempt must pass it.

**Variable predicates.** A lead said that some such rules take 12 times the work of 0.4. Of four forms that we tried, the worst took four times: 2,410 units against 603 for 600 members, from the stars. That stays.
