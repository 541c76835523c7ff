# A rule tried all combinations of a clique's values

**Found by** independent tests of [two](clique-by-any-rule.md) [earlier](clique-under-several-comparisons.md) fixes. A clique cost its square or more if its rule tested `from < to` on each record,
asked for periods that overlap, or compared two records of which many had `"n/a"` for a number. Two of these took four times the work of 0.4.

**Cause.** A merged term has the values of all its members, and the join tried each with each. A star kept the record with the least id, which might fail the test. And an index offered every tie as a candidate.

**How we went about it.** Each earlier fix had mended the forms at hand, and broken another. So this one began with a table: 20 rules, each on 11 kinds of data, with 1,000 and 4,000 records.

**Fix.**
- Some `a` is less than `b` only if the least `a` is. So where a look-up finds a long list, the list and the rows that read it are reduced to their extremes, for each type of value (`rules/extremes`, `engine/operators/join/extremes`).
  This is exact, and holds for any rule. So it also serves a night of one record, which no trial would catch.
- A star starts from those extremes, and drops no record in front of its own test. Between two bounds it links each record to its first three matches in an index.
- A rule that may lead to equality learns all about one term before it meets the second (`engine/plan/order/pairing`). Its index includes the linked nodes, and only records that pass their own tests.
- An index tests a run of ties once, keeps texts apart from numbers, and skips the other rows of a term that has matched.
- The join that listed all pairs before it compared them is deleted. What is left of it: under several comparisons, a term is not compared with itself once that link is stored.

| after each step | cases of 220 that are quadratic, or take over a second |
|---|--:|
| before | 67 |
| extremes, with two slips that kept them from lists and stars | 48 |
| those mended, and the order of the join | 19 |
| the index's types and skipping | 11 |
| all rows search a star's index, and joins start from the values | 5 |

The first two counts went by elapsed time on a busy machine, and so may be somewhat too high. Wherever 0.4 or the earlier build ended, its closure was the same.

**Wrong guesses.** We expected the planner to find a good order by itself. But after a merge its counts include the retired triples, and its degrees are those from before, so it chose cross products.
We also meant stars to start from extremes under overlapping periods. That would merge one period's width in each round, and was not built.

**Left open** (`engine-clique-with-many-keys-and-compared-values`). A value that is compared twice has no extremes, nor have two values of one linked node. They are still combined with each key of the merged term,
which matters if every member has a key of its own. So are many keys that are joined by `math:equalTo`. Under such a key, or periods on linked nodes, many records that fail also cost their square.
The earlier build did not finish any of these in the table's time.

**Also left open** (`engine-clique-of-overlapping-periods`). We removed that script as wrong while it still failed, and have put it back. Its 100 members make so few pairs that no rule waits, which takes 128,000 units of work.
They take 15,496 derivations, and 300 take 56,296. But 1,000 take 17,988, and 20,000 take 359,988, which passes its limit.

**Tests.** `engine/tests/compared_cliques.rs` is that table, over a first run and two nights. On the commit before the fix, four of its six tests fail, and the other two had not ended after five minutes.
`a_test_that_holds_of_a_dropped_value_holds_of_a_kept_one` tries the edges of rounding, zones and `NaN`.
`a_rule_that_compares_records_and_waits_misses_nothing` holds random rules against the reference, through deletions and resumed runs.

**Cost.** In a Notation3 rule with a comparison, a row that finds over 3 values to compare, or over 24 other matches, is shipped once more. That adds up to two exchanges for such a step.
Three linear cases take 1.3 to 1.45 times the work of the earlier build. Groups of three records take up to 1.2 times that, and up to 1.45 times the work of 0.4, which had no trials.
