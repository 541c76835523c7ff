# A merged term tried each of its keys with each of its values

**Found by** [the table of rules and records](clique-compares-all-its-values.md), and left open then. Each of 2,000 records had a shared key and one of its own, and the rule asked that one record's date lie within another's period.
The clique was merged in the first round. The rule then took 8 million units of work to find that the merged term equals itself.

**Cause.** A value that is compared twice has no extremes. So each of the term's values went to each of its keys, to look for a partner there.

**Fix.** A long list was already reduced to the values that can decide a comparison. Now a long list of keys is reduced to those that can pair anything: the ones that another term has too.
The keys' owners are asked once for each list, and not for each row. That is exact once the term is linked to itself, which is asked in the same exchange. A key that is a hub is kept unasked (`engine/operators/join/extremes`).

The other way is to find the partner first and compare afterwards. That is linear after the merge and the square before it, and had been deleted for that reason.

**Cost.** Two more exchanges, in a step where a term has over 24 keys, under a rule that may equate and has several comparisons. No other join sends anything more.

**Tests.** Two cases that `engine/tests/compared_cliques.rs` had skipped now run. `a_rule_that_drops_the_keys_which_nobody_shares_misses_nothing` holds random rules against the reference, and fails if shared keys are dropped too.

## We looked for one rule, and found none
Three scripts showed a square. They have three causes.

| script | the pairs are | |
|---|---|---|
| this one | of one term's keys and values | Mended. Left: keys that are joined by value (`engine-clique-with-many-keys-joined-by-value`), periods on linked nodes, whose case still did not end, many keys that are each shared with a record that fails the test, and a plan whose key's predicate is no constant. |
| `engine-clique-of-overlapping-periods` | of members, below the floor of a trial | Open. The waste is bounded by 128,000 units on a worker, the price of four empty rounds, whatever the clique's size. A lower floor would pass the script's 100 members, fail at 50, and have harmless rules wait. |
| `engine-clique-slow-under-long-keys` | of things that stay different, so it is no clique | Open. The rules list the pairs that agree on a key's last six properties. |

For long keys the same idea, to drop a thing with a value that nobody shares, would pass the script. It would fail once each value occurs twice, so it was not built.
Linking each thing to one member of its group is unsound, since a thing with two values is in two groups. The cure is to name the group: a rule must be able to use a tuple of values as a term, in the reference and in proofs too.
