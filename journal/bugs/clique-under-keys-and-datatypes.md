# A clique cost its square under a key of four properties, and under `datatypes`

**Shown by** `engine-clique-slow-under-keys-and-datatypes`, with 100,000 members.

**Cause.** For keys of four or more, a helper relation listed all pairs that agree on the last three. And `dt-diff` compared every two values of a subject.

**Fix.** Keys of up to six properties have rules of their own, which the engine runs as shared keys. A rule that only asks for two different values gets that shape too
(`Template::different_values`): one known value of each subject is compared with all the others.

**Left open.** Keys of seven or more still list the pairs that agree on the last six: `engine-clique-slow-under-long-keys`, [mended in part](clique-by-long-key.md).

A key of two properties was also suspected. By itself it was linear already: 0.2 merges 50,000 things under it with 400,000 derivations, with `datatypes` too. The test of keys now starts at two.

**Tests.** `things_that_agree_on_a_long_key_are_not_compared_in_pairs` and `the_values_of_a_clique_are_not_compared_in_pairs` count the work. `Case::random_different_values` checks closures and deletions.

**Cost.** Each value that `dt-diff` looks at is shipped twice more. On a million subjects with one value each, that was within the noise of a busy machine.
A cluster keeps the text of its rules, so one that 0.2 began needs `tessera admin rules` to get the new rules for keys.
