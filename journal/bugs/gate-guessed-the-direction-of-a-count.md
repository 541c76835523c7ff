# The gate guessed which way a count gets better

**Found by** independent tests of the gate.

**How it showed.** A draft was refused although it brought a count nearer to a number in the data, or to one of two limits. Before that, the guess had [let worse counts through](gate-count-took-the-limit-of-another.md) three times.

**Cause.** One direction was read from the text of the query, for all solutions. But which limit is broken depends on the solution.

**Fix.** The query itself says so. Its test is split at `&&`, `||` and `!`, and it selects one more variable for each condition, which is bound to the limit if the condition holds.
A changed number is old only if no further condition holds, and the number has come nearer to each unchanged limit from the same side.
A number is followed from its group through a short list of operators. Through any other, each change is new.

An independent test of the first version passed a count that broke no limit, while the test that held was about another spelling of that count. So a number must be beyond a limit to get better,
and nothing is excused unless every count and sum of the query is selected and followed.

We did not compare distances. A draft could then raise 3 donors to 8, if it also raised the limit from 1 to 7.

**Cost.** Each violation evaluates its conditions again.

**Test.** `shacl/tests/suite/counts.rs` holds the verdicts on 400 random tests and 60 nodes against two whole validations and a model. It also checks, without the rule, that what passes is no further from a sound count.
`a_count_that_comes_nearer_to_its_limit_is_no_new_violation` has the two cases on a cluster.
